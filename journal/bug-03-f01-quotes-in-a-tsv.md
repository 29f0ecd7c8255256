# Two stray quotes in a TSV lost the rows between them

**Found by** an independent test of the input formats.

**How it showed.** One field began with `"`, and one 110 lines later ended with an inch mark. The join committed 890 of 1,000 rows, and `verify` approved.

**Cause.** Every separator got the quotes of RFC 4180, and no option turned them off. Databases write TSV without quoting, and spreadsheets write it with quoting.

**Fix.** `quote=` turns quoting off. Unless `quote` is given, `StrayQuotes` refuses a record of several lines if two of them would be whole rows without the quotes.
Turning quotes off for every TSV would have misread the files of Excel, pandas and R. Asking at every field of several lines would have refused a spreadsheet's cell that has only one reading.
Commas and semicolons were exempt at first, which left the same loss to a CSV that a script has glued together. They now ask too, but only if no record of the file needs its quotes. Otherwise one address of two lines and one comma would stop an ordinary export.

**Test.** `CsvLinesTest.asksWhetherStrayQuotesJoinRows`.

**Cost.** A file that really has both readings needs `quote="`.
