# A midnight came after its date, the year 99 was 2099, and BST was refused in London

**Found by** independent tests of the fixes of the input formats.

| how it showed | cause | fix |
| --- | --- | --- |
| JSON's `ts > '2027-01-05'` kept that midnight. | A text comes after its own prefix. | The survey notes whether a column has a midnight. If so, `>` and `<=` with a quoted date are refused. `>=`, `<` and the first ten characters are right as text. |
| `M/d/yy` read `1/5/99` as 2099. | Java adds 2000. | Years from 50 to 99 are an error that names the line. Refusing `yy` altogether would refuse ordinary exports. |
| `BST` and `IST` were refused in their own zones. | [The first fix](bug-03-new-zone-abbreviations.md) only checked Java's reading, which is another region's. | `ZoneAbbreviations` reads the column as text, and gives Spark the offset that the session's zone has under that name. That also tells `01:30 EDT` from `01:30 EST`. |

**Tests.** `InferredTextTest` and `DeclaredTypesTest`.

**Cost.** A timestamp with a zone's name is parsed twice. A birth year such as `45` is still read as 2045.
