package io.evenjoin.cluster.kerberos;

import io.evenjoin.cluster.kerberos.SealedFrames.Direction;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.function.BooleanSupplier;
import javax.crypto.Cipher;
import javax.security.sasl.SaslClient;
import javax.security.sasl.SaslException;

/**
 * HDFS's login at a data node, followed by {@link SealedFrames} in place of HDFS's unsigned cipher. The client makes up the key,
 * and sends it ahead of its first frame, under the login's own slow cipher. That is how HDFS sends its keys too.
 */
final class SealingClient implements SaslClient {
    /** The name in which such a client logs in. It is part of the login's hash, so nobody on the way can remove it. */
    static final String ROLE = "sealed";

    private static final SecureRandom RANDOM = new SecureRandom();

    private final SaslClient login;
    private final BooleanSupplier serverSeals;
    private final byte[] key = new byte[SealedFrames.KEY_BYTES];
    private final SealedFrames sent;
    private final SealedFrames received;
    private boolean hasSentKey;

    /** @param serverSeals is asked after the login */
    SealingClient(SaslClient login, BooleanSupplier serverSeals) {
        this.login = login;
        this.serverSeals = serverSeals;
        RANDOM.nextBytes(key);
        sent = new SealedFrames(key, Direction.TO_SERVER, Cipher.ENCRYPT_MODE);
        received = new SealedFrames(key, Direction.TO_CLIENT, Cipher.DECRYPT_MODE);
    }

    @Override
    public synchronized byte[] wrap(byte[] bytes, int offset, int length) throws SaslException {
        if (!serverSeals.getAsBoolean()) {
            return login.wrap(bytes, offset, length);
        }
        byte[] frame = sent.next(bytes, offset, length);
        if (hasSentKey) {
            return frame;
        }
        hasSentKey = true;
        byte[] wrappedKey = login.wrap(key, 0, key.length);
        return ByteBuffer.allocate(1 + wrappedKey.length + frame.length)
                .put((byte) wrappedKey.length)
                .put(wrappedKey)
                .put(frame)
                .array();
    }

    @Override
    public byte[] unwrap(byte[] bytes, int offset, int length) throws SaslException {
        return serverSeals.getAsBoolean() ? received.next(bytes, offset, length) : login.unwrap(bytes, offset, length);
    }

    @Override
    public String getMechanismName() {
        return login.getMechanismName();
    }

    @Override
    public boolean hasInitialResponse() {
        return login.hasInitialResponse();
    }

    @Override
    public byte[] evaluateChallenge(byte[] challenge) throws SaslException {
        return login.evaluateChallenge(challenge);
    }

    @Override
    public boolean isComplete() {
        return login.isComplete();
    }

    @Override
    public Object getNegotiatedProperty(String name) {
        return login.getNegotiatedProperty(name);
    }

    @Override
    public void dispose() throws SaslException {
        login.dispose();
    }
}
