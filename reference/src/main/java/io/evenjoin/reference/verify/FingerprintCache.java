package io.evenjoin.reference.verify;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Optional;
import org.apache.commons.codec.digest.DigestUtils;

/** Caches the fingerprints of DuckDB's joins in a local folder, for {@code verify --references}. */
public record FingerprintCache(Path folder) {
    Optional<Fingerprint> find(String cacheKey) throws IOException {
        Path file = fileOf(cacheKey);
        return Files.exists(file) ? Optional.of(Fingerprint.ofRow(Files.readAllLines(file))) : Optional.empty();
    }

    Fingerprint put(String cacheKey, Fingerprint fingerprint) {
        try {
            Path temporary = Files.createTempFile(Files.createDirectories(folder), "_", "");
            Files.writeString(temporary, fingerprint.rows() + "\n" + fingerprint.first() + "\n" + fingerprint.second());
            Files.move(temporary, fileOf(cacheKey), StandardCopyOption.ATOMIC_MOVE);
            return fingerprint;
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    private Path fileOf(String cacheKey) {
        return folder.resolve(DigestUtils.sha256Hex(cacheKey));
    }
}
