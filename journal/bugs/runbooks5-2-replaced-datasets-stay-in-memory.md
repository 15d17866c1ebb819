# runbooks5-2: each replacement of a dataset added its size to a worker's memory

**Found by** a model tester of the operator's tools.

**Symptom.** With a dataset of 1 GiB, a worker had 2.2, 3.3, 4.3, 5.4 and 6.4 GiB after five replacements in a row. The manual promises twice the dataset's size.

**Cause.** The allocator [keeps freed memory for five minutes](../page-faults.md), and mimalloc did not reuse such a block for the next one. The buffers of a gateway's uploads and of a service are of the same kind.

**Fix.** The allocator returns the pages of a block over 64 MiB to the operating system when it is freed or moved. A mapping for datasets alone would have left those other buffers.

**Test.** `large_block_leaves_memory_when_it_is_moved_or_freed`. In the tester's script, the workers now have 1.2 to 1.3 GiB after five replacements.

**Cost.** The next such block faults its pages in again, and resizing one always copies it.
