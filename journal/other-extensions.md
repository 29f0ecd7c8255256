# Beside Gluten, Comet and other columnar rules

**Problem.** A written join does the work of the projections, filters and lookups above it, and so must recognise them. Beside Gluten it failed with "Another extension has put ... between the join and its write".

| option | |
| --- | --- |
| Hide the join in a leaf while the other rules run | Not built. It works only if evenjoin is named first. |
| Write the rows of the changed plan | Not built. Products would be expanded, and the scans would lose evenjoin's reader and its check of file versions. |
| **Plan the write anew, without the other columnar rules** | Chosen. It needs no knowledge of the other extension. |

The new plan is not adaptive, and stages that had run under the old one run again. A class counts as foreign by its jar, since both engines put classes into Spark's packages.

Gluten's source showed a second fault. It puts a marker above the root while the columnar rules run, so `JoinBeforeOverwrite` did not see Spark's overwrite. That rule now looks below the root.

**Left open.** A join that feeds other operators keeps the other engine's operators around it. The checks of lost shuffles know only Spark's own exchange, and so do not cover such an engine's.
Neither Gluten nor Comet was run; `OffloadingRule` acts as Gluten's rule does, but has no columnar batches or exchanges of its own.
