package io.evenjoin.iceberg.catalog;

import io.evenjoin.storage.store.Concurrently;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.apache.iceberg.io.InputFile;
import org.apache.parquet.ParquetReadOptions;
import org.apache.parquet.conf.PlainParquetConfiguration;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.hadoop.metadata.ParquetMetadata;
import org.apache.parquet.io.DelegatingSeekableInputStream;
import org.apache.parquet.io.SeekableInputStream;

/** Reads the footers of a table's Parquet files through its {@code FileIO}, many in parallel. */
public final class FooterReader {
    private static final int THREADS = 32;

    private FooterReader() {}

    public static <F, R> List<R> map(
            List<F> files, Function<F, InputFile> open, BiFunction<F, ParquetMetadata, R> use) {
        try {
            return Concurrently.map(files, THREADS, file -> use.apply(file, read(open.apply(file))));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public static ParquetMetadata read(InputFile file) {
        ParquetReadOptions options =
                ParquetReadOptions.builder(new PlainParquetConfiguration()).build();
        try (ParquetFileReader reader = ParquetFileReader.open(new ParquetInput(file), options)) {
            return reader.getFooter();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private record ParquetInput(InputFile file) implements org.apache.parquet.io.InputFile {
        @Override
        public long getLength() {
            return file.getLength();
        }

        @Override
        public SeekableInputStream newStream() {
            var stream = file.newStream();
            return new DelegatingSeekableInputStream(stream) {
                @Override
                public long getPos() throws IOException {
                    return stream.getPos();
                }

                @Override
                public void seek(long position) throws IOException {
                    stream.seek(position);
                }
            };
        }

        @Override
        public String toString() {
            return file.location();
        }
    }
}
