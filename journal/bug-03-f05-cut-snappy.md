# A cut `.snappy` or `.lz4` file was read as if it were whole

**Found by** an independent test of the input formats.

**How it showed.** The join committed 87,154 of 300,000 rows, and `verify` approved.

**Cause.** Hadoop's `BlockDecompressorStream` takes an end inside a block for the end of the file.

**Fix.** `WholeBlocks` reads the blocks for the survey and for `verify`, with Hadoop's decompressors. The format has no trailer, so a cut exactly between two blocks leaves a valid file, which no reader can tell from a whole one.
bzip2 was thought to be safe, but the new test showed that Hadoop's stream accepts a cut within ten bytes of a block's end. Commons Compress now reads it.

**Test.** `CutFileTest` cuts a file at every byte, in each of the five codecs.

**Cost.** None was measured.
