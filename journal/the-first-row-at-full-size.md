# The first row at full size

## The questions for a cluster

One machine has no cold connections between hosts, and its name node answers 13,000 calls a second, so it cannot answer these:

1. With the full size's number of files, and its bytes for each machine, when does routing begin before and after these changes?
2. How many calls a second does the name node answer there, and do more reading threads help?
3. What fills the time until the executors have started, and between the stages?
