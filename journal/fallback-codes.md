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

## What was not done

The design also had one pass from the root give each join its demands, in place of the `Tag*` rules. Those rules still run separately, and there are still several loops that plan a statement again.
A target that refuses a write does so by an exception, so all such reasons share the code `TARGET`.
