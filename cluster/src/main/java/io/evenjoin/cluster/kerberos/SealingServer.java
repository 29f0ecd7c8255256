package io.evenjoin.cluster.kerberos;

import io.evenjoin.cluster.kerberos.SealedFrames.Direction;
import javax.crypto.Cipher;
import javax.security.sasl.Sasl;
import javax.security.sasl.SaslException;
import javax.security.sasl.SaslServer;

/** A data node's end of a {@link SealingClient}. Any other client gets what HDFS gives. */
final class SealingServer implements SaslServer {
    /** HDFS puts its unsigned cipher in the place of {@link #wrap} only under the protection "auth-conf". */
    static final String PROTECTION = "sealed";

    private final SaslServer login;

    // Both are set by the first frame. In HDFS's protocol, the client speaks first.
    private volatile SealedFrames sent;
    private SealedFrames received;

    SealingServer(SaslServer login) {
        this.login = login;
    }

    @Override
    public byte[] wrap(byte[] bytes, int offset, int length) throws SaslException {
        return clientSeals() ? sent.next(bytes, offset, length) : login.wrap(bytes, offset, length);
    }

    @Override
    public synchronized byte[] unwrap(byte[] bytes, int offset, int length) throws SaslException {
        if (!clientSeals()) {
            return login.unwrap(bytes, offset, length);
        }
        int head = received == null ? readKey(bytes, offset, length) : 0;
        return received.next(bytes, offset + head, length - head);
    }

    /** Returns how many bytes the key took. */
    private int readKey(byte[] bytes, int offset, int length) throws SaslException {
        int wrapped = length == 0 ? 0 : Byte.toUnsignedInt(bytes[offset]);
        // The login gives no bytes for a message whose signature is wrong.
        byte[] key = wrapped < length ? login.unwrap(bytes, offset + 1, wrapped) : new byte[0];
        if (key.length != SealedFrames.KEY_BYTES) {
            throw new SaslException("A block's key was altered on its way");
        }
        sent = new SealedFrames(key, Direction.TO_CLIENT, Cipher.ENCRYPT_MODE);
        received = new SealedFrames(key, Direction.TO_SERVER, Cipher.DECRYPT_MODE);
        return 1 + wrapped;
    }

    @Override
    public Object getNegotiatedProperty(String name) {
        return name.equals(Sasl.QOP) && clientSeals() ? PROTECTION : login.getNegotiatedProperty(name);
    }

    private boolean clientSeals() {
        return SealingClient.ROLE.equals(login.getAuthorizationID());
    }

    @Override
    public String getMechanismName() {
        return login.getMechanismName();
    }

    @Override
    public byte[] evaluateResponse(byte[] response) throws SaslException {
        return login.evaluateResponse(response);
    }

    @Override
    public boolean isComplete() {
        return login.isComplete();
    }

    @Override
    public String getAuthorizationID() {
        return login.getAuthorizationID();
    }

    @Override
    public void dispose() throws SaslException {
        login.dispose();
    }
}
