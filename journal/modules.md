# Splitting the command line into three modules

**Decision.** The launcher of Spark and HDFS daemons is the module `cluster`, and DuckDB's join and the workload generator are the
module `reference`, which does not depend on the operator. What `cli` and `reference` share moved down to `storage` and `core`.
`cli` parses options, builds the DataFrame and prints.

## The problem

In 0.1, `cli` was the largest module. It held three unrelated programs: the commands, a launcher of daemons, and the reference that
results are checked against. That the reference shares no join code was held by a list of forbidden packages, which a new package
would not have been on. A reader who wanted the commands had to pass ZooKeeper's start-up to find them.

## Where things went

    cli --+--> iceberg ----> spark --------------+
          +--> cluster ----> spark, resilience --+--> storage --> core
          +--> reference ------------------------+

| what | where | why |
| --- | --- | --- |
| daemons, their settings, a coordinator's recovery, a job's wait for workers | `cluster` | none of it is about joins |
| the `cluster` and `node` commands, and the JSON of a status | `cli` | only `cli` imports picocli, or prints |
| the verifier, the generator, the wrapper of DuckDB | `reference` | only it needs DuckDB |
| `JoinDefinition`, column names and their `_right` suffixes | `storage/definition` | they are what the manifest records; `join` writes them and `verify` reads them |
| listing a table's files, and its partition columns | `storage/table` | it needs Hadoop and no Spark |
| copying a folder atomically | `storage/store` | `cluster put` and `generate --cluster` both use it |
| "Did you mean ...?" | `core/error` | it is part of an error's remedy, in three modules |
| copying an Iceberg table to plain Parquet for `verify` | `cli` | the reference then needs no table format |
| the tests that start clusters, or run `verify` | `cli` | they go through the commands |

## The options

**The reference's Spark jobs.** `verify --on-workers` and `generate --cluster` run under the same retries and timeouts as a join,
and those live in the module `spark`. `reference` could have depended on `spark`, with a test to keep it out of the operator.
Instead it declares an interface of one method, `JobRunner`, and `cli` supplies it. The operator is not even on the reference's class
path. The kernels are, since `storage` depends on `core`, so `ArchitectureTest` lists the few classes of `core` that the reference may use.

**What the reference still shares.** Both it and the join list a table's files, infer partition types and name the result's columns
with the same code. A bug there would go unseen by `verify`. We accept that: `JoinCommandTest` compares such cases with rows written out
by hand, and [the fault harness](fault-harness.md) has a checker of its own.

**A module for the shared code** would have kept these classes out of the jar for a stock Spark. They are under 800 lines, which does not earn another module.

**`cluster` depends on `spark` and `resilience`.** A job's wait for a cluster uses the operator's quorum, so that one clock runs from the
command's start to its end. A worker node uses the plugin's probe for a hung disk.

## Hand-written code against libraries

| ours | the library's | verdict |
| --- | --- | --- |
| reflection on `sun.misc.Signal`, 39 lines | Hadoop's `IrqHandler` | replaced. Hadoop marks it private, but the command line ships its own Hadoop |
| name suggestions | commons-text's edit distance | already used; only the threshold and the wording are ours |
| the same, for a mistyped option | picocli's suggestions | kept. Of 7 typos, picocli had nothing for 2 (`--hwo`, `--wehre`); ours named all 7 |
| splitting a batch file's line into words | commons-text's `StringTokenizer` | kept. It splits `--select="a b"` in two, and drops `""` |
| the final line of JSON | Jackson | kept, with Jackson's escaping. Scripts search for its exact spacing, which would need a custom printer. Not tried |

## What it cost

| lines of Java, without tests | before | after |
| --- | --- | --- |
| `cli` | 10,331 | 4,680 |
| `cluster` | | 3,315 |
| `reference` | | 1,870 |
| moved to `storage` and `core` | | 784 |

The sum grew by 3%, through package descriptions, imports between modules and longer comments. We had expected to find dead code,
but a search for methods and constants that nothing uses found none.
