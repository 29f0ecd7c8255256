package io.evenjoin.cluster.kerberos;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import javax.security.sasl.SaslException;
import org.apache.commons.lang3.function.Failable;

/**
 * One end of one direction of a connection, under AES-GCM. A frame's nonce is its direction and its number, so a frame that is
 * altered, repeated, reflected or out of order is refused. The key must serve no other connection.
 */
final class SealedFrames {
    static final int KEY_BYTES = 16;

    private static final int NONCE_BYTES = 12;
    private static final int TAG_BITS = 128;

    enum Direction {
        TO_SERVER,
        TO_CLIENT
    }

    private final Cipher cipher = Failable.call(() -> Cipher.getInstance("AES/GCM/NoPadding"));
    private final SecretKeySpec key;
    private final Direction direction;
    private final int mode;
    private long frames;

    /** @param mode {@link Cipher#ENCRYPT_MODE} at the sender, and {@link Cipher#DECRYPT_MODE} at the receiver */
    SealedFrames(byte[] key, Direction direction, int mode) {
        this.key = new SecretKeySpec(key, "AES");
        this.direction = direction;
        this.mode = mode;
    }

    synchronized byte[] next(byte[] bytes, int offset, int length) throws SaslException {
        ByteBuffer nonce = ByteBuffer.allocate(NONCE_BYTES)
                .putInt(direction == Direction.TO_SERVER ? 0 : 1)
                .putLong(frames++);
        try {
            cipher.init(mode, key, new GCMParameterSpec(TAG_BITS, nonce.array()));
            return cipher.doFinal(bytes, offset, length);
        } catch (GeneralSecurityException | RuntimeException failure) {
            throw new SaslException("A block was altered on its way", failure);
        }
    }
}
