# One source tree for Spark 3.5 to 4.3

**Decision.** One tree builds a jar for each line of Spark. What differs between the lines is in a few small files of the same name, in source
folders that the build chooses by `-Dspark.line`. At start the extension follows the references in its own class files, and stays off unless all resolve.

## The problem

The jar worked on Spark 4.1 and later, and most platforms still ship 3.5. There it broke every query, even one without a join: Spark loads the
extension and every registered data source before it knows what the query is.

Compiled against 3.5.10, the tree had 7 errors in `storage`, then 101 in Scala and 9 in Java. Against 4.0.5 it had 6.

## The layout

    src/main/java, src/main/scala          all lines
    src/main/spark-4.x   | spark-3.5          SinceSpark40, PythonRunner, CachedPlans, DeltaRelease, SizeStatistics, ZstdParameters
    src/main/spark-4.1+  | spark-before-4.1   SinceSpark41, KeySorter
    src/main/spark-4.3+  | spark-before-4.3   SparksAsOfJoin

This is Comet's layout. A tree for each line, as in Iceberg, would have five copies of every fix. Reflection would give one jar for all of Spark 4, but it hides each
difference from the compiler and from the check at start. Each line is built in `target/spark-LINE`, so the lines can be tested side by side in one checkout.

About half of the Scala errors were methods that only Scala 2.13 has. `scala-collection-compat` gives them to 2.12 for one import in a file, and it has `scala.jdk`
too. The 3.5 jar bundles it under another name, since Spark 3.5 ships a release that lacks half of it.

## Scala 2.12 cannot read Java 17

Our Java and Scala call each other, so scalac first parses the Java sources. Scala 2.12 knows no records and no text blocks: 62 errors, in 2.12.18 and in 2.12.21.

| option | why not |
| --- | --- |
| no records in the module | about 55 files would become longer and worse, for the sake of the oldest line |
| Java first, and then Scala | Java uses 9 of the Scala classes, and each new use would break the build |
| class files from a compiler that goes on after errors | it would have to guess the package of each missing type |
| **headers in Java 8** | chosen |

`spark/src/build/JavaHeaders.java` parses the sources with javac's own parser and prints their declarations, with each record as a class. scalac reads
those, and javac then compiles the real sources. It is one short file, and only the 3.5 build runs it.

## The check at start

Vendors change Spark's internals and keep its version number, so the number proves nothing. A hand-kept list of methods would be out of date within a week.
`Linkage` reads the constant pool of each class that can be reached from the extension, and resolves each reference as the JVM would. It also looks for the
errors that no reference shows: a new abstract method in a class that we extend, and one that has become final.

- It reads class files and loads nothing. Reflection would load the types of all of a class's methods, some of which belong to libraries that a user need not have.
- On one thread it took 0.83 s, on two 0.39 s, and on 32 threads 0.59 s with a fifth more processor time (a busy machine). Most of that is the search through 250 jars. It uses three,
  and about 3 s of processor time with the JIT's. With four times as many runnable threads as cores it took 2 to 3 s.
- The class that Spark names must itself load anywhere. It is Scala, which for 3.5 is compiled for Java 8, and it refers to our rules only through another class.
  `ResultSource` is split in the same way, because Spark instantiates every data source for any `spark.read`.
- It cannot see a method that we override and that Spark no longer calls, nor one that behaves differently. That is why a vendor's build needs a setting.

The check paid for itself at once. Run against the first release of each line, it found that 3.5.0 lacks `StructType.merge(other, caseSensitive)`, and that
4.1.0 lacks `CollationKey.injectCollationKey` and `HashJoin.normalizeJoinKeys`. So the jar that was said to work on 4.1 would have failed every join on 4.1.0.
We now use none of the three in the extension.

Its first version switched the extension off on every Spark 3.5. In Scala 2.12 the trait `Partition` has a hidden abstract method by which its `equals` reaches
`super`. Our Java records do not implement it, and never need it, as they have their own `equals`. A check that turns the product off needs a test on each real Spark that
it stays on. The tests and the fault runs assert that the plan is ours.

## What compiled and was still wrong

- **`SparkPlan.execute()` is not memoised in 3.5.** `JoinBeforeOverwriteExec` runs the join before Spark's overwrite deletes the input, and relies on the write getting the
  same RDD. Our operators now remember their RDD themselves (`Memoized`). Without that, two cases of `WriteTest` fail on 3.5 with `INPUT_CHANGED`, after the input is gone.
- **Delta 3.3's constraint checks** keep the columns for their error message outside their children, so our planner did not bind them, and a violation became an internal error.
- **Iceberg's private method** for a scan's columns has another name in its connectors for 3.5 and 4.0. It is called by reflection, so only a test showed it.
- **Spark 3.5 refuses ancient dates by default** in files that are not its own, so our reader gave every such date and timestamp column to Spark's slower one. It now
  reads the column itself if the footer's minimum shows that there is no ancient value.
- **Spark 4.0 cannot turn a collation into bytes** inside a struct or an array. We do that ourselves now, on all of Spark 4.

One difference was not ours. With a session time zone other than the JVM's, Delta 3.3's own writer shifts the value of a timestamp partition by the
difference. Ours writes the true value, so on 3.5 the test that compares the two runs in the JVM's zone.

## Golden files

We could not get the jar of tests for Spark 3.5, so every line runs the golden files of 4.3. Where a statement's output differs from the record on an older
line, it must equal that Spark's own output with the operator off.

[The docs](../docs/versions.md#what-was-tried) say what ran on which release.

## The fuzzers

They found no wrong row on any line. On 3.5, 1,280 queries from new seeds gave one difference, which was the fuzzer's: `raise_error` has no SQL state there, so Spark's
error was taken for a refusal of the query, which we would have had to repeat. The fuzzer now knows that error.
