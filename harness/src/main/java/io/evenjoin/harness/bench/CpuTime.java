package io.evenjoin.harness.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

record CpuTime(double userSeconds, double kernelSeconds) {
    static final CpuTime NONE = new CpuTime(0, 0);

    /** Of all our child processes that have ended. Only Linux tells; elsewhere it is zero. */
    static CpuTime ofEndedChildren() throws IOException {
        Path stat = Path.of("/proc/self/stat");
        if (!Files.exists(stat)) {
            return NONE;
        }
        // The fields cutime and cstime, in hundredths of a second.
        String[] fields = Files.readString(stat).split(" ", -1);
        return new CpuTime(Long.parseLong(fields[15]) / 100.0, Long.parseLong(fields[16]) / 100.0);
    }

    CpuTime minus(CpuTime earlier) {
        return new CpuTime(userSeconds - earlier.userSeconds, kernelSeconds - earlier.kernelSeconds);
    }
}
