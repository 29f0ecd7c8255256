package io.evenjoin.cli.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.util.ArrayList;
import java.util.List;
import org.apache.commons.io.input.BoundedInputStream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Path;

/** Some whole lines of an uncompressed file in UTF-8, by their bytes. */
record LineRange(Path file, long start, long end) {
    /** Cuts the whole file into ranges of at least so many bytes, but for the last. */
    static List<LineRange> of(FileStatus file, long bytes, Configuration hadoop) throws IOException {
        List<LineRange> ranges = new ArrayList<>();
        try (FSDataInputStream stored = file.getPath().getFileSystem(hadoop).open(file.getPath())) {
            long start = 0;
            while (file.getLen() - start > bytes) {
                stored.seek(start + bytes);
                int last;
                do {
                    last = stored.read();
                } while (last >= 0 && last != '\n');
                ranges.add(new LineRange(file.getPath(), start, stored.getPos()));
                start = stored.getPos();
            }
            ranges.add(new LineRange(file.getPath(), start, file.getLen()));
        }
        return ranges;
    }

    BufferedReader textIn(FSDataInputStream stored) throws IOException {
        stored.seek(start);
        return new BufferedReader(new InputStreamReader(
                BoundedInputStream.builder()
                        .setInputStream(stored)
                        .setMaxCount(end - start)
                        .get(),
                UTF_8.newDecoder()));
    }
}
