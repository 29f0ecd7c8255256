# A2: a stream committed garbage sums

**How it showed.** A stream that joined a table and compared two sums wrote 5.09e-313 for 30.0, or lost the row.

**Cause.** `MakeComparedSumsExact` decided anew for each micro-batch. With data it made the sums exact, whose state is bytes. In the batch without data it did not, and Spark's sum read the bytes' offset and length as a double.

**Fix.** A stream's sums, and all that are compared with them, stay Spark's. `CheckStoredSums` stops a stream whose checkpoint has the bytes of 0.3.0. See [the decision](narrow-exact-sums.md).

**Test.** `StreamedSumsTest`.

**Cost.** A stream that 0.3.0 gave exact sums needs a new checkpoint. A stream with a join that compares sums tests each stored sum once, and would refuse a true one between 3e-313 and 1e-309.

**Found by** an independent comparison with stock Spark.
