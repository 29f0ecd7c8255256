# Two stray quotes in a TSV lost the rows between them

**Found by** an independent test of the input formats.

**How it showed.** One field began with `"`, and one 110 lines later ended with an inch mark. The join committed 890 of 1,000 rows, and `verify` approved.

**Cause.** Every separator got the quotes of RFC 4180, and no option turned them off. Databases write TSV without quoting, and spreadsheets write it with quoting.

**Fix.** `quote=` turns quoting off. Unless `quote` is given, `CsvRowCheck` refuses a record of several lines if two of them would be whole rows without the quotes.
Turning quotes off for every TSV would have misread the files of Excel, pandas and R. Asking at every field of several lines would have refused a spreadsheet's cell that has only one reading.
Commas and semicolons are exempt: for them quoting is the standard, and `1,"Main St⏎Springfield, IL"` is an ordinary row.

**Test.** `CsvLinesTest.asksWhetherStrayQuotesJoinRows`.

**Cost.** A TSV whose cell has both line ends and enough tabs needs `quote="`.
