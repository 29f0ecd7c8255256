# Verifying a result of very many files

**Decision.** `verify --on-workers` derives the partition columns once, on the driver. `--key-range I/N` compares one range of the key's hash.

Every mapper had derived the partition columns from the list of all files. It took 106 ms among 1,000 files and 392 ms among 24,000, so the whole check was quadratic. A task now gets only its own files.

The reference's shuffle has at most 1,600 partitions, each joined by one thread in 1 GB. At 400 billion rows that is 250 million each. A range divides the shuffle and the joins by N. All files are still read.

A result row's range must be found from the row itself, so the result must have the key of each side that is not padded, and of both in a full join. A range of key *values* would have needed no hash, but cannot be
chosen evenly without knowing the keys. The key is cast to the type in which the sides are compared; types for which that might not give back the input's value are refused, and so are packed results.

The driver still reads each input file's footer once, for its schema.
