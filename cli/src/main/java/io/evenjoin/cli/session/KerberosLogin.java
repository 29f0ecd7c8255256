package io.evenjoin.cli.session;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.storage.commit.StorageFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import org.apache.hadoop.security.UserGroupInformation;

/**
 * Logs in from a keytab, as {@code spark-submit} does before it starts an application. Spark then gives the executors
 * new tokens before the old ones expire. Without a keytab, Hadoop uses the ticket that {@code kinit} has left.
 */
final class KerberosLogin {
    static final String PRINCIPAL = "spark.kerberos.principal";
    static final String KEYTAB = "spark.kerberos.keytab";

    private KerberosLogin() {}

    static void ensure(SparkSettings settings) throws IOException {
        String principal = settings.values().get(PRINCIPAL);
        String keytab = settings.values().get(KEYTAB);
        if (principal == null && keytab == null) {
            if (settings.isOnYarn()) {
                requireTicket(settings);
            }
            return;
        }
        if (principal == null || keytab == null || !Files.isReadable(Path.of(keytab))) {
            throw new EvenJoinException(
                    ErrorCode.BAD_OPTION,
                    "Cannot log in as " + principal + " from the keytab " + keytab + ".",
                    "Give both --principal and --keytab, a file that you may read.");
        }
        UserGroupInformation.setConfiguration(settings.hadoop());
        UserGroupInformation.loginUserFromKeytab(principal, keytab);
    }

    /** Fails at once without a Kerberos ticket. YARN's client would take that for an outage, and retry for a minute. */
    private static void requireTicket(SparkSettings settings) throws IOException {
        UserGroupInformation.setConfiguration(settings.hadoop());
        UserGroupInformation login = UserGroupInformation.getLoginUser();
        UserGroupInformation user = Objects.requireNonNullElse(login.getRealUser(), login);
        if (UserGroupInformation.isSecurityEnabled()
                && !user.hasKerberosCredentials()
                && user.getTokens().isEmpty()) {
            throw StorageFailure.noKerberosLogin("there is no ticket", null);
        }
    }
}
