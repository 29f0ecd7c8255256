# Page indexes

**Decision.** Every column chunk gets an offset index. It gets a column index from bounds that the writer finds anyway.

**The problem.** Without them, a reader that looks for a few rows of an ordered result must read whole row groups.

**The options.** Exact bounds for each page would need another pass over the values, and over a tile's repeats. That was not built. The format allows wider bounds, so a page has those of the buffer that it was made from.
Dictionary-encoded text and floats have only the chunk's bounds, and several pages that would only repeat those get no column index. Nor does a chunk with a NaN or with INT96, or [a copied one](copied-chunks.md).

If a copied chunk of a list has several pages, nothing says at which rows they begin. The whole file then has no index, since we expect some readers to refuse a partial one. `FileConcatenation` moves the indexes with the pages.

**What it costs.** The indexes were 239 KB of `enrichment`'s result of 240 MB. Their time was not measured apart. Neither was what a reader gains, which is nothing for rows in the order of their keys' hashes.
