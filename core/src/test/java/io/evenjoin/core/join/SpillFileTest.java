package io.evenjoin.core.join;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpillFileTest {
    @Test
    void noDamageToARecordGoesUnnoticed(@TempDir Path folder) throws IOException {
        Path file = folder.resolve("spill");
        try (SpillFile spill = new SpillFile(file::toFile)) {
            long position = spill.append(new byte[] {1, 2, 3});
            assertThat(spill.read(position)).containsExactly(1, 2, 3);

            for (byte[] damaged : damagedCopies(Files.readAllBytes(file))) {
                Files.write(file, damaged);
                assertThatThrownBy(() -> spill.read(position), Arrays.toString(damaged))
                        .isInstanceOf(UncheckedIOException.class);
            }
        }
    }

    private static List<byte[]> damagedCopies(byte[] whole) {
        List<byte[]> copies = new ArrayList<>(List.of(new byte[whole.length], Arrays.copyOf(whole, whole.length - 1)));
        for (int bit = 0; bit < whole.length * Byte.SIZE; bit++) {
            byte[] flipped = whole.clone();
            flipped[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
            copies.add(flipped);
        }
        return copies;
    }
}
