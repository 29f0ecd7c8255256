package io.evenjoin.storage.table;

import io.evenjoin.storage.definition.ReadOptions;
import java.io.BufferedInputStream;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import org.apache.commons.compress.compressors.bzip2.BZip2CompressorInputStream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.compress.BZip2Codec;
import org.apache.hadoop.io.compress.CompressionCodec;
import org.apache.hadoop.io.compress.CompressionCodecFactory;
import org.apache.hadoop.io.compress.Lz4Codec;
import org.apache.hadoop.io.compress.SnappyCodec;

/** The text of a table's CSV or JSON file. */
public final class InputText {
    private InputText() {}

    /** Starts after the byte-order mark and the skipped lines. Reading fails on bytes that the encoding lacks, and in a compressed file that is cut short. */
    public static BufferedReader open(Path file, ReadOptions options, Configuration hadoop) throws IOException {
        CompressionCodec codec = new CompressionCodecFactory(hadoop).getCodec(file);
        InputStream stored = file.getFileSystem(hadoop).open(file);
        try {
            return afterTitle(
                    new BufferedReader(new InputStreamReader(
                            codec == null ? stored : decompressed(stored, codec),
                            options.encoding().newDecoder())),
                    options);
        } catch (IOException | RuntimeException failure) {
            stored.close();
            throw failure;
        }
    }

    private static InputStream decompressed(InputStream stored, CompressionCodec codec) throws IOException {
        // Hadoop's own streams of these codecs take some cuts for the end of the file.
        if (codec instanceof BZip2Codec) {
            return new BZip2CompressorInputStream(new BufferedInputStream(stored), true);
        }
        return codec instanceof SnappyCodec || codec instanceof Lz4Codec
                ? new WholeBlocks(stored, codec.createDecompressor())
                : codec.createInputStream(stored);
    }

    /** Moves from the start of a file past its byte-order mark and the skipped lines. */
    public static BufferedReader afterTitle(BufferedReader text, ReadOptions options) throws IOException {
        text.mark(1);
        if (text.read() != '\uFEFF') {
            text.reset();
        }
        for (int left = options.skippedLines(); left > 0; left--) {
            text.readLine();
        }
        return text;
    }
}
