# A join failed under `spark.kryo.registrationRequired`

**How it showed.** With Kryo and that setting, a join that Spark writes failed with `Class is not registered`. An independent test of the jar found it.

**Cause.** Our partitions, task results, broadcasts and cached pieces pass through the application's serializer, which is made before an extension could register a class.

**Fix.** Under that setting every join stays Spark's, and the plan says why. The command line, whose application is its own, drops the setting.

**Test.** `StrictKryoTest` and `UnusualInputsTest.kryoNeedsNoClassRegistered`. With the fix undone, both fail with `Class is not registered`.

**Cost.** Such an application gets no balanced join. That would need all those values to travel as arrays of bytes.
