# Codes for fallbacks

**Decision.** Each reason for leaving a join or a write to Spark is a `Fallback`: a stable `FallbackCode`, and a clause with the particulars. The manual's table is generated from the codes.
`JoinPolicy` asks three objects in turn: `JoinEligibility`, `UserChoice` and `Benefit`.

## The problem

The reasons were free text in a dozen files, and the manual transcribed them by hand as two lists of exceptions. A user could not search for a reason, and a new one could be left out of the manual unnoticed.

## The options

| option | outcome |
| --- | --- |
| Append a code to each text, and keep strings. | Rejected, since nothing would make a new reason have a code. |
| One code for each of about seventy texts. | Rejected. Many have one remedy, and the table would transcribe the branches again. There are about thirty codes, by remedy. |
| A type that the compiler demands. | Chosen. The checked-in plans changed only by the codes. |

## Demands

Five rules each walked the plan to tell a join of a limit, a `randomSplit`, `input_file_name`, several writes or numbered rows above it, and each had its own lookup.
They are now seven values of `Demand`, which `TagDemands` carries down in one pass, in 81 fewer lines. The pass skips a plan that can have no join.

The design had the pass run in the planner, once subqueries have become joins. We left it in the optimizer, since `FindAsOfJoins` and `AggregateBeforeJoin` ask the policy there.

To compare the two, a temporary build ran the old rules beside the new pass, both after `CopySubquery`. The case files, the fuzzer and the tests of the strategy, of writes and of reruns
made 42,895 lookups. Old and new agreed on all. 662 found a demand, and each of the seven was among them.

**A defect that this fixed.** The rule for `randomSplit` had run before `CopySubquery`. So after a split in a subquery, its tables kept their tags, and later joins of them were left to Spark.
`OptimizerRulesTest` has the case.

## What was not done

| what | why |
| --- | --- |
| `TagReusedPartitioning` in the same pass | `TagSharedSides` asks the policy, which reads those tags. Setting them earlier would change which sides count as shared. |
| `TagSharedSides`, `TagPickedRows` and `TagOrderedFetches` in it | They compare uses across the whole query, and run again or only in the planner. |
| Every new plan in one loop | `StartOver` is the loop around a write, and `LookupsAsJoins` and `SparksRun` are steps within it. But `EvenJoinWriteRowsExec` also plans anew for each attempt that `RetryPolicy` allows, and a join under Spark's operators does so once by itself. These have other limits, so one loop would change how often a write is tried. |
| One loop for `PlainJob` and `PlainStage` | Tried. It saved five lines and needed two empty callbacks. |

A target that refuses a write does so by an exception, so all such reasons share the code `TARGET`.
