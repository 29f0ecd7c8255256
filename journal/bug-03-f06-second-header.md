# The header of a second, concatenated file became a row

**Found by** an independent test of the input formats.

**How it showed.** Two of Excel's UTF-8 exports were concatenated. The second header was committed as a row, and made the costs text, in which 9 > 10.

**Cause.** A record was compared with the header exactly, although it began with a byte-order mark, and only in tables of several columns.

**Fix.** `CsvRowCheck` compares names without their case and outer blanks, in tables of any width. It refuses any later line that begins with a byte-order mark or `sep=`, which also covers files without headers.

**Test.** `CsvLinesTest.refusesTheHeaderOfASecondFile` and `refusesTheStartOfASecondFileWithoutHeaders`.

**Cost.** A table of one column that holds its own name needs `header=false`, `skipRows=1` and `schema`, as the error says.

**Later.** An independent test pointed out that a second header with its columns in another order still became a row, and swapped the values below it. The order no longer counts.
