package io.evenjoin.reference.verify;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Optional;
import org.apache.commons.codec.digest.DigestUtils;

/** A folder that keeps the fingerprints of DuckDB's joins, each under a digest of all that went into it. */
public record FingerprintCache(Path folder) {
    Optional<Fingerprint> find(String recipe) throws IOException {
        Path file = fileOf(recipe);
        return Files.exists(file) ? Optional.of(Fingerprint.ofRow(Files.readAllLines(file))) : Optional.empty();
    }

    Fingerprint keep(String recipe, Fingerprint fingerprint) {
        try {
            Path draft = Files.createTempFile(Files.createDirectories(folder), "_", "");
            Files.writeString(draft, fingerprint.rows() + "\n" + fingerprint.first() + "\n" + fingerprint.second());
            Files.move(draft, fileOf(recipe), StandardCopyOption.ATOMIC_MOVE);
            return fingerprint;
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    private Path fileOf(String recipe) {
        return folder.resolve(DigestUtils.sha256Hex(recipe));
    }
}
