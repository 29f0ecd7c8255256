# A zone's abbreviation shifted declared timestamps

**Found by** an independent test of the fixes of the input formats.

**How it showed.** Under `timestampFormat` with `z`, `12:00 BST` was read as Bougainville's time. `01:30 EST` and `01:30 EDT` of one night became one instant, which gave 10 pairs for 6.

**Cause.** Java maps an abbreviation to one region, and ignores whether it is that of summer time.

**Fix.** An abbreviation fits only if the session's zone has that name and that offset at the instant that was read. Any other is an error that names the line.
The same change lets `schema` take values that it refused although they are exact: times without seconds or with `+0100` or `UTC`, blanks around a double, and the shortest digits of a power of two.

**Test.** `DeclaredTypesTest`.

**Cost.** A file that mixes the abbreviations of several zones must be read as text.
