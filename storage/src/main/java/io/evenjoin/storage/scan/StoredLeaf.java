package io.evenjoin.storage.scan;

import io.evenjoin.storage.nested.LeafPath;
import java.util.List;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.Encoding;

/**
 * How one file stores a leaf of a nested column.
 *
 * @param conversion of each of its values
 * @param names its path in the file's schema
 * @param definitions for each of the file's definition levels, the result's
 * @param depths for each of the file's definition levels, how many of the lists around the leaf have an element
 */
record StoredLeaf(
        ScanColumn column,
        Conversion conversion,
        SchemaTree.Node node,
        List<String> names,
        int[] definitions,
        int[] depths) {
    LeafPath path() {
        return column.path();
    }

    /** The file's definition level of a value that is not null. */
    int maxDefinition() {
        return definitions.length - 1;
    }

    /** A list converts its values as it assembles them. */
    Footer.Source source() {
        return new Footer.Source(
                node.element(), node.chunkIndex(), path().isRepeated() ? Conversion.NONE : conversion, this);
    }

    /** Only the very first writers bit-packed their levels. Later ones list that encoding for levels that they lack. */
    boolean canRead(ColumnMetaData chunk) {
        List<Encoding> encodings = chunk.getEncodings();
        return maxDefinition() == 0 || encodings.contains(Encoding.RLE) || !encodings.contains(Encoding.BIT_PACKED);
    }

    Pages open(PageReader pages, InputParquetFile file, ColumnMetaData chunk, long rows) {
        pages.open(file, node.element(), chunk, path().maxRepetition(), maxDefinition());
        return path().isRepeated()
                ? new ListPages(pages, this, chunk.getNum_values(), rows)
                : new StructPages(pages, this);
    }
}
