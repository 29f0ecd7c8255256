package io.evenjoin.cluster.layout;

import io.netty.util.NetUtil;
import java.io.ByteArrayInputStream;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.security.spec.RSAKeyGenParameterSpec;
import java.security.spec.RSAPrivateCrtKeySpec;
import java.security.spec.RSAPublicKeySpec;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import javax.security.auth.x500.X500Principal;
import org.apache.commons.codec.digest.DigestUtils;

/**
 * A cluster's certificate authority. Every holder of the secret derives the same key, so there is nothing to install
 * or to copy. It is an RSA key, because that signs alike each time and browsers take it.
 */
final class Authority {
    private static final String NAME = "CN=evenjoin";
    private static final int PRIME_BITS = 1024;
    private static final int SERIAL_BYTES = 16;

    // From RFC 5280.
    private static final byte[] VERSION_3 = Der.hex("a003020102");
    private static final byte[] SHA256_WITH_RSA = Der.hex("300d06092a864886f70d01010b0500");
    private static final byte[] MAY_SIGN_CERTIFICATES = Der.hex("300f0603551d130101ff040530030101ff");
    private static final byte[] ALTERNATIVE_NAME = Der.hex("0603551d11");
    private static final int EXTENSIONS = 0xa3;
    private static final int HOST_NAME = 0x82;
    private static final int IP_ADDRESS = 0x87;

    /** The machines' clocks need not agree, and a holder of the secret could sign a new certificate anyway. */
    private static final byte[] ALWAYS_VALID =
            Der.sequence(Der.text(Der.UTC_TIME, "500101000000Z"), Der.text(Der.GENERALIZED_TIME, "99991231235959Z"));

    private final KeyPair keys;

    Authority(Secret secret) throws GeneralSecurityException {
        BigInteger p = prime(secret, "p");
        BigInteger q = prime(secret, "q");
        BigInteger n = p.multiply(q);
        BigInteger e = RSAKeyGenParameterSpec.F4;
        BigInteger pLessOne = p.subtract(BigInteger.ONE);
        BigInteger qLessOne = q.subtract(BigInteger.ONE);
        BigInteger d = e.modInverse(pLessOne.multiply(qLessOne));
        KeyFactory rsa = KeyFactory.getInstance("RSA");
        keys = new KeyPair(
                rsa.generatePublic(new RSAPublicKeySpec(n, e)),
                rsa.generatePrivate(
                        new RSAPrivateCrtKeySpec(n, e, d, p, q, d.mod(pLessOne), d.mod(qLessOne), q.modInverse(p))));
    }

    /** The key of all its certificates. */
    PrivateKey key() {
        return keys.getPrivate();
    }

    Certificate ownCertificate() throws GeneralSecurityException {
        return sign(NAME, MAY_SIGN_CERTIFICATES);
    }

    /** Only other people's programs look at the host. Among ours, whoever has the key is one of us. */
    Certificate certificateFor(String host) throws GeneralSecurityException {
        byte[] address = NetUtil.createByteArrayFromIpAddressString(host);
        byte[] name = address == null ? Der.text(HOST_NAME, host) : Der.value(IP_ADDRESS, address);
        return sign(NAME + " node", Der.sequence(ALTERNATIVE_NAME, Der.value(Der.OCTET_STRING, Der.sequence(name))));
    }

    private Certificate sign(String subject, byte[] extension) throws GeneralSecurityException {
        byte[] publicKey = keys.getPublic().getEncoded();
        // A browser refuses two certificates with the same issuer and number.
        BigInteger serial = new BigInteger(1, DigestUtils.sha256(Der.sequence(publicKey, extension)), 0, SERIAL_BYTES);
        byte[] content = Der.sequence(
                VERSION_3,
                Der.value(Der.INTEGER, serial.toByteArray()),
                SHA256_WITH_RSA,
                new X500Principal(NAME).getEncoded(),
                ALWAYS_VALID,
                new X500Principal(subject).getEncoded(),
                publicKey,
                Der.value(EXTENSIONS, Der.sequence(extension)));
        Signature signature = Signature.getInstance("SHA256withRSA");
        signature.initSign(key());
        signature.update(content);
        byte[] noUnusedBits = {0};
        byte[] signed =
                Der.sequence(content, SHA256_WITH_RSA, Der.value(Der.BIT_STRING, noUnusedBits, signature.sign()));
        return CertificateFactory.getInstance("X.509").generateCertificate(new ByteArrayInputStream(signed));
    }

    /** The first prime that RSA can use after a derived number. Its top bits give the product its full length. */
    private static BigInteger prime(Secret secret, String name) {
        String digits = IntStream.range(0, PRIME_BITS / 256)
                .mapToObj(part -> secret.keyFor("tls " + name + " " + part))
                .collect(Collectors.joining());
        BigInteger prime = new BigInteger(digits, 16).setBit(PRIME_BITS - 1).setBit(PRIME_BITS - 2);
        do {
            prime = prime.nextProbablePrime();
        } while (prime.mod(RSAKeyGenParameterSpec.F4).equals(BigInteger.ONE));
        return prime;
    }
}
