# The rig on separate machines

## The first question

On 32 cores, the load generator and four replicas saturate the machine near 50,000 requests/s, so no thread's own limit shows. Which limit comes first when each of ten
coordinators has eight cores to itself: a serial thread, the signatures, the workers or the network? That decides where the redesign must go.
The smallest cluster that answers it has 10 coordinators, 10 machines of workers and 4 of load generators, each with eight cores.
