package io.evenjoin.harness.bench;

import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Properties;

/** The bytes that passed through the system calls for reading and writing. Files mapped into memory do not count. */
record FileTraffic(long readBytes, long writtenBytes) {
    /** Of this process and of its children that have ended. Only Linux tells; elsewhere it is zero. */
    static FileTraffic soFar() throws IOException {
        Path io = Path.of("/proc/self/io");
        if (!Files.exists(io)) {
            return new FileTraffic(0, 0);
        }
        Properties counters = new Properties();
        counters.load(new StringReader(Files.readString(io)));
        return new FileTraffic(
                Long.parseLong(counters.getProperty("rchar")), Long.parseLong(counters.getProperty("wchar")));
    }

    FileTraffic minus(FileTraffic earlier) {
        return new FileTraffic(readBytes - earlier.readBytes, writtenBytes - earlier.writtenBytes);
    }

    /** What a join read of its input, if it read back once all that it wrote besides its result: shuffles and spills. */
    long inputBytes(long resultBytes) {
        return readBytes - Math.max(0, writtenBytes - resultBytes);
    }
}
