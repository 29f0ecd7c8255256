# A declared type changed values

**Found by** an independent test of the input formats.

**How it showed.** `DOUBLE` and `FLOAT` rounded keys or made them infinite, a pattern cut a seventh digit off a time, and `dd.mm.yyyy` put every date into January. Different keys then matched. In Berlin, 02:30 of the night when the clocks change became 03:30.

**Cause.** The survey checked only the spelling of a float, and nothing of a time that had a pattern. It did not know the time zone.

**Fix.** A float must give its text back to the last digit. A time under a pattern passes the rule of ISO times: its type must hold all its parts. A pattern with a day and no month, or with a 12-hour clock and no AM or PM, is refused.
Printing a time back with its pattern was the first idea. It would refuse `01/05/2027` under `M/d/yyyy`, and every offset but one.

**Test.** `DeclaredTypesTest`.

**Cost.** The survey parses a time that has a pattern twice. A number with more digits than a double keeps needs `DECIMAL`.

**Later.** An independent test pointed out that `HH:mm:SS` reads the seconds as a fraction. That pattern is now refused, and so is `HH:MM`.
