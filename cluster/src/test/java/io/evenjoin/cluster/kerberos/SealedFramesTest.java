package io.evenjoin.cluster.kerberos;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenjoin.cluster.kerberos.SealedFrames.Direction;
import javax.crypto.Cipher;
import javax.security.sasl.SaslException;
import org.junit.jupiter.api.Test;

class SealedFramesTest {
    private static final byte[] KEY = new byte[SealedFrames.KEY_BYTES];
    private static final byte[] ROWS = {1, 2, 3};

    private final SealedFrames sender = new SealedFrames(KEY, Direction.TO_SERVER, Cipher.ENCRYPT_MODE);
    private final SealedFrames receiver = new SealedFrames(KEY, Direction.TO_SERVER, Cipher.DECRYPT_MODE);

    @Test
    void aFrameIsTakenOnlyOnce() throws SaslException {
        byte[] frame = next(sender, ROWS);

        assertThat(next(receiver, frame)).isEqualTo(ROWS);
        assertRefused(receiver, frame);
    }

    @Test
    void noFrameCanBeLeftOut() throws SaslException {
        next(sender, ROWS);

        assertRefused(receiver, next(sender, ROWS));
    }

    @Test
    void aFrameCannotBeSentBack() throws SaslException {
        assertRefused(new SealedFrames(KEY, Direction.TO_CLIENT, Cipher.DECRYPT_MODE), next(sender, ROWS));
    }

    @Test
    void aFrameWithoutRoomForItsSealIsRefused() {
        assertRefused(receiver, ROWS);
    }

    private static void assertRefused(SealedFrames end, byte[] frame) {
        assertThatThrownBy(() -> next(end, frame)).isInstanceOf(SaslException.class);
    }

    private static byte[] next(SealedFrames end, byte[] bytes) throws SaslException {
        return end.next(bytes, 0, bytes.length);
    }
}
