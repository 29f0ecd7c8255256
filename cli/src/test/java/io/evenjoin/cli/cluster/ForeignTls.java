package io.evenjoin.cli.cluster;

import io.evenjoin.cluster.layout.Secret;
import io.evenjoin.cluster.layout.Tls;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import javax.net.ssl.KeyManager;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;
import org.apache.commons.io.file.PathUtils;
import org.apache.commons.lang3.function.Failable;

/** TLS with a certificate that is just like a node's, but comes from another secret. It trusts everybody. */
final class ForeignTls {
    static final SSLSocketFactory SOCKETS = Failable.call(ForeignTls::sockets);
    static final SSLSocketFactory WITHOUT_CERTIFICATE = Failable.call(() -> socketsWith(new KeyManager[0]));

    private ForeignTls() {}

    private static SSLSocketFactory sockets() throws IOException, GeneralSecurityException {
        Path folder = Files.createTempDirectory("foreign");
        try {
            Secret.createIfMissing(folder.resolve("secret"));
            Path store = folder.resolve("store");
            Tls.of(Secret.read(folder.resolve("secret"))).writeStore(store, "127.0.0.1");
            char[] password = Tls.STORE_PASSWORD.toCharArray();
            KeyManagerFactory keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
            keys.init(KeyStore.getInstance(store.toFile(), password), password);
            return socketsWith(keys.getKeyManagers());
        } finally {
            PathUtils.deleteDirectory(folder);
        }
    }

    private static SSLSocketFactory socketsWith(KeyManager[] keys) throws GeneralSecurityException {
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(keys, InsecureTrustManagerFactory.INSTANCE.getTrustManagers(), null);
        return context.getSocketFactory();
    }
}
