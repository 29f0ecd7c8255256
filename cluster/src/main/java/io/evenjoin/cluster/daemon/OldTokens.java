package io.evenjoin.cluster.daemon;

import io.evenjoin.cluster.layout.AtomicFiles;
import io.evenjoin.cluster.layout.NodeFolder;
import io.evenjoin.cluster.layout.Secret;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.security.token.delegation.DelegationTokenIdentifier;
import org.apache.hadoop.hdfs.server.namenode.FSNamesystem;
import org.apache.hadoop.security.UserGroupInformation;

/**
 * Refuses the delegation tokens of an earlier secret. HDFS keeps its tokens in its store, and ties them to no key of
 * ours. So a name node notes since when it has had the present secret, and does not find a token that is older.
 */
final class OldTokens {
    private OldTokens() {}

    /** Call it before the name node answers anybody. It covers the tokens that are read from the journal later. */
    static void refuse(FSNamesystem names, Configuration conf) throws IOException {
        if (!UserGroupInformation.isSecurityEnabled()) {
            return;
        }
        Path store = Path.of(FSNamesystem.getNamespaceDirs(conf).iterator().next());
        Map<Object, Object> tokens =
                new TokensSince(since(Secret.ofThisProcess(), store.resolve(NodeFolder.SECRET_SINCE)));
        try {
            // HDFS has no hook where it checks a token.
            Object manager = FieldUtils.readField(names, "dtSecretManager", /* forceAccess= */ true);
            tokens.putAll((Map<?, ?>) FieldUtils.readField(manager, "currentTokens", /* forceAccess= */ true));
            FieldUtils.writeField(manager, "currentTokens", tokens, /* forceAccess= */ true);
        } catch (IllegalAccessException failure) {
            throw new IOException(failure);
        }
    }

    private static long since(Secret secret, Path file) throws IOException {
        String mark = NodeFolder.markInSecretSince(secret);
        if (!Files.exists(file) || !Files.readString(file).startsWith(mark)) {
            AtomicFiles.write(file, mark + System.currentTimeMillis());
        }
        return Long.parseLong(Files.readString(file).substring(mark.length()));
    }

    /** It keeps the older ones too, since the journal may yet renew or cancel them. */
    private static final class TokensSince extends ConcurrentHashMap<Object, Object> {
        private static final long serialVersionUID = 1;

        private final long millis;

        TokensSince(long millis) {
            this.millis = millis;
        }

        @Override
        public Object get(Object token) {
            return ((DelegationTokenIdentifier) token).getIssueDate() < millis ? null : super.get(token);
        }

        @Override
        public boolean containsKey(Object token) {
            return super.get(token) != null;
        }
    }
}
