# Logs on separate machines

## The questions

One machine has no network between its cores and no copies of its result, so it cannot answer these:

1. On twelve machines of four cores, how much faster than tuned Spark are the logs with keys first, and where does the time go?
2. Does a core do its part of the look-back? That is 27 million rows and about 4 GB, in 4 GiB of memory, on 16 machines, within 15 minutes. What does the loss of a tenth of them cost?
3. Is the falling rate of large clusters ours or the network's? The same rows for each core run on 16 and on about 128 machines, beside `ClusterFloor`.
