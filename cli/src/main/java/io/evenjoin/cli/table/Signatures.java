package io.evenjoin.cli.table;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;

/** Tells a file of another format from a damaged one, by its first bytes. */
final class Signatures {
    /** A crash can leave zeros in place of a file's content. */
    private static final String ZEROS = "\0\0\0\0";

    private Signatures() {}

    /** Called after a format's reader has failed. Fails if the file does not even start as that format's do. */
    static void require(String format, List<String> signatures, Path file, Configuration hadoop) {
        String start;
        try (InputStream bytes = file.getFileSystem(hadoop).open(file)) {
            start = new String(bytes.readNBytes(ZEROS.length()), ISO_8859_1);
        } catch (IOException alsoUnreadable) {
            // The reader's failure says why.
            return;
        }
        if (!ZEROS.startsWith(start)
                && signatures.stream().noneMatch(known -> start.startsWith(known) || known.startsWith(start))) {
            throw new EvenJoinException(
                    ErrorCode.UNSUPPORTED_FORMAT,
                    file + " is not " + format + ".",
                    "If the table is Parquet, CSV, JSON or ORC, say which, as in --option format=csv. Otherwise convert the file, or move it out of the table's folder.");
        }
    }
}
