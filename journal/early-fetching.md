# Fetching buckets early

## The question for a cluster

In [the full-size job of 0.4](where-the-time-goes-0.4.md), the network idled during `route 1`, and in `join 1` the cores waited for blocks of 41 kB from all 400 machines. One machine has no such waits, so it cannot say whether moving the blocks earlier, in larger transfers, is worth a second copy on disk. We ask 128 workers, which is the fewest whose blocks are within about three times that size.
