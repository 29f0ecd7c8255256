# A retry through one Connect server never succeeded

**Found by** an independent test of clients and connectors.

**How it showed.** The retry of an append with a Python UDF or a cache failed with `AMBIGUOUS_RERUN` in each new session.

**Cause.** Successes were remembered for the whole application, and any repeat in it was taken for a loop.

**Fix.** A try is a session.

**Test.** `RunIdTest.onlyAStatementThatIsProvablyTheSameIsSkipped`, whose tries are now sessions of one application.

**Cost.** A program that writes one table from several sessions under one id asks.
