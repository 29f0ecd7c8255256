package io.evenjoin.cli.text;

import com.fasterxml.jackson.core.JsonProcessingException;
import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.spark.failure.JobFailures;
import io.evenjoin.storage.store.Concurrently;
import io.evenjoin.storage.store.StoreFailure;
import io.evenjoin.storage.table.TableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.util.List;
import org.apache.commons.csv.CSVException;
import org.apache.hadoop.fs.Path;

/** The errors of files that are intact, but do not hold a table in the expected form. */
final class TextErrors {
    static final String IF_UNQUOTED =
            "If quotes are ordinary characters in this file, give --option quote= without a value.";

    private TextErrors() {}

    static EvenJoinException atLine(Path file, long line, String problem, String remedy) {
        return new EvenJoinException(ErrorCode.MALFORMED_INPUT, "Line " + line + " of " + file + " " + problem, remedy);
    }

    static EvenJoinException otherEncoding(Path file, Charset expected) {
        return new EvenJoinException(
                ErrorCode.MALFORMED_INPUT,
                file + " is not text in " + expected + ".",
                "Save it as UTF-8, or give a CSV's encoding, as in --option encoding=windows-1252 or encoding=UTF-16.");
    }

    /** Reads each file, on all cores, and turns the parsers' failures into errors that name it. */
    static <T> List<T> readAll(TableFiles table, Charset encoding, Concurrently.FileTask<Path, T> reader)
            throws IOException {
        return Concurrently.map(
                table.files(),
                Runtime.getRuntime().availableProcessors(),
                file -> read(file.getPath(), encoding, reader));
    }

    static <T> T read(Path file, Charset encoding, Concurrently.FileTask<Path, T> reader) {
        try {
            return StoreFailure.retrying(file.toUri(), () -> reader.apply(file));
        } catch (UncheckedIOException failure) {
            throw explain(file, encoding, failure.getCause());
        } catch (IOException failure) {
            throw explain(file, encoding, failure);
        }
    }

    private static EvenJoinException explain(Path file, Charset encoding, IOException failure) {
        if (failure instanceof CharacterCodingException) {
            return otherEncoding(file, encoding);
        }
        if (failure instanceof CSVException) {
            return new EvenJoinException(
                    ErrorCode.MALFORMED_INPUT,
                    file + " has a quote that is not closed where its field ends: " + failure.getMessage(),
                    "Double each quote inside a quoted field. If a backslash escapes them, as in Spark's files, give --option 'escape=\\'. "
                            + IF_UNQUOTED,
                    failure);
        }
        if (failure instanceof JsonProcessingException json) {
            return atLine(
                    file,
                    json.getLocation() == null ? 1 : json.getLocation().getLineNr(),
                    "is not valid JSON: " + json.getOriginalMessage(),
                    "Correct it.");
        }
        return JobFailures.ofReading(file.toString(), failure);
    }
}
