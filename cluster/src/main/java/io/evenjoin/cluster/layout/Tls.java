package io.evenjoin.cluster.layout;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.util.Base64;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManagerFactory;
import org.apache.commons.lang3.function.Failable;

/**
 * TLS under the cluster's {@link Authority}, for HDFS's HTTP and for ZooKeeper. Their own logins would not stop an
 * impostor who has taken a stopped daemon's port: he could skip the login, or pass it on to a daemon that runs.
 */
public final class Tls {
    /** Java insists on one. What guards a key store is the mode of its folder. */
    public static final String STORE_PASSWORD = "evenjoin";

    private static final String NODE = "node";
    private static final int PEM_LINE = 64;

    /** Finding the key takes a tenth of a second. */
    private static final Map<String, Tls> BY_SECRET = new ConcurrentHashMap<>();

    private final Authority authority;
    private final SSLSocketFactory sockets;

    private Tls(Secret secret) throws GeneralSecurityException, IOException {
        authority = new Authority(secret);
        KeyStore store = storeWith(authority.ownCertificate());
        KeyManagerFactory keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
        keys.init(store, STORE_PASSWORD.toCharArray());
        TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        trust.init(store);
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(keys.getKeyManagers(), trust.getTrustManagers(), null);
        sockets = context.getSocketFactory();
    }

    public static Tls of(Secret secret) {
        return BY_SECRET.computeIfAbsent(secret.text(), text -> Failable.call(() -> new Tls(secret)));
    }

    /** Their other end must have the same secret. */
    public SSLSocketFactory sockets() {
        return sockets;
    }

    /** The authority's certificate, for other programs. */
    public String certificatePem() {
        return pem("CERTIFICATE", Failable.call(() -> authority.ownCertificate().getEncoded()));
    }

    public String keyPem() {
        return pem("PRIVATE KEY", authority.key().getEncoded());
    }

    /**
     * Writes the store that has a node's key, and whom it trusts. Its bytes differ each time, so one that is still
     * right is kept, and a node can restart on a full disk.
     */
    public void writeStore(Path file, String host) throws IOException {
        try {
            Certificate certificate = authority.certificateFor(host);
            if (!holds(file, certificate)) {
                ByteArrayOutputStream bytes = new ByteArrayOutputStream();
                storeWith(certificate).store(bytes, STORE_PASSWORD.toCharArray());
                AtomicFiles.write(file, bytes.toByteArray());
            }
        } catch (GeneralSecurityException failure) {
            throw new IOException(failure);
        }
    }

    private static boolean holds(Path file, Certificate certificate) {
        try {
            return Files.exists(file)
                    && certificate.equals(KeyStore.getInstance(file.toFile(), STORE_PASSWORD.toCharArray())
                            .getCertificate(NODE));
        } catch (IOException | GeneralSecurityException damaged) {
            return false;
        }
    }

    private KeyStore storeWith(Certificate certificate) throws GeneralSecurityException, IOException {
        KeyStore store = KeyStore.getInstance("JKS");
        store.load(null, null);
        store.setCertificateEntry("authority", authority.ownCertificate());
        store.setKeyEntry(NODE, authority.key(), STORE_PASSWORD.toCharArray(), new Certificate[] {certificate});
        return store;
    }

    private static String pem(String kind, byte[] content) {
        String lines = Base64.getMimeEncoder(PEM_LINE, new byte[] {'\n'}).encodeToString(content);
        return "-----BEGIN " + kind + "-----\n" + lines + "\n-----END " + kind + "-----\n";
    }
}
