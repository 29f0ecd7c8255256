package io.evenjoin.storage.scan;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.converter.ParquetMetadataConverter;
import shaded.parquet.org.apache.thrift.protocol.TProtocolException;

/** Tells what is newer than the Parquet library from what is damaged. The library fails alike on both. */
public final class UnknownFeatures {
    /** Thrift drops a value that is not in its enum, and then misses the field in a structure that is otherwise whole. */
    private static final Pattern DROPPED = Pattern.compile("Required field '(encoding|codec)' was not present");

    private static final Pattern COLUMN = Pattern.compile("path_in_schema:\\[([^],]*)");

    private UnknownFeatures() {}

    /** The error for a failure that comes of an unknown encoding or codec. */
    public static Optional<EvenJoinException> behind(Throwable failure, Object file) {
        return ExceptionUtils.getThrowableList(failure).stream()
                .filter(TProtocolException.class::isInstance)
                .map(cause -> String.valueOf(cause.getMessage()))
                .flatMap(message -> DROPPED.matcher(message)
                        .results()
                        .map(field -> error(
                                file,
                                COLUMN.matcher(message).results().findFirst().map(column -> column.group(1)),
                                field.group(1),
                                failure)))
                .findFirst();
    }

    /** Fails if the library cannot convert the type of some column, and so can open no part of the file. */
    public static void requireKnownTypes(List<SchemaElement> schema, Object file) {
        int end = 1;
        while (end < schema.size()) {
            int start = end;
            for (long left = 1; left > 0 && end < schema.size(); end++) {
                left += schema.get(end).getNum_children() - 1L;
            }
            List<SchemaElement> alone = new ArrayList<>(List.of(new SchemaElement("alone").setNum_children(1)));
            alone.addAll(schema.subList(start, end));
            try {
                new ParquetMetadataConverter().fromParquetMetadata(new FileMetaData(1, alone, 0, List.of()));
            } catch (IOException | RuntimeException failure) {
                throw error(file, Optional.of(schema.get(start).getName()), "type", failure);
            }
        }
    }

    private static EvenJoinException error(Object file, Optional<String> column, String feature, Throwable cause) {
        return new EvenJoinException(
                ErrorCode.UNREADABLE_COLUMN,
                "The %s of %s of %s is unknown to this version's Parquet library."
                        .formatted(
                                feature,
                                column.map(name -> "the column '" + name + "'").orElse("a column"),
                                file),
                "Write the file again without that column, or with an older " + feature
                        + " for it. If its writer cannot read it either, it is damaged.",
                cause);
    }
}
