# S17: `join` wrote a site's encrypted rows in clear

**How it showed.** Under a site's `parquet.crypto.factory.class`, `join` decrypted its input and committed plain files without a word. It also wrote
plain files into an Iceberg table that has an encryption key. An input without its keys was called corrupt.

**Cause.** Our writer cannot encrypt. In SQL such a write stays Spark's, but the command line has no other writer, and did not check.

**Fix.** A join is refused if that factory is set or an Iceberg input is encrypted, unless the user passes `--allow-unencrypted`. An encrypted table
is always refused as the output. A file whose keys are missing is `NOT_AUTHENTICATED`.

**Test.** `EncryptionTest`. Its Iceberg table has the property of a key, but no key service; none was tried.

**Cost.** At a site that sets the factory, every `join` needs the new option, even of plain inputs.

**Found by** the review of 0.2.0.
