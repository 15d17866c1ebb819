# sampler-1: the time table reported the traffic of the wrong interface

**Found by** [the run on 100 workers](../connected-firms-on-many-machines.md#100-workers), whose row "MB/s in" was wrong.

**Cause.** `benchmarks/time_table.py` took the interface with the most packets. Those machines send the cluster's traffic through a tunnel with packets of up to 60 KB, over a device with packets of 1,400 bytes.
That device counts everything that is sent, but receives only acknowledgements: on a machine whose tunnel had received 79 MB, it showed 0.09 MB. So it was chosen for machines that send large objects.

**Fix.** The table takes the interface that receives the most bytes. Workers' packets and bytes in earlier tables can be those of the lower device.

**Test.** The first step of `benchmarks/test.sh` has such a pair of interfaces. It failed before the fix.
