package io.listguard.launcher;

import com.google.common.net.InetAddresses;
import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** Issues the TLS certificates of a new cluster. */
final class CertificateAuthority {
  private static final X500Name ISSUER = new X500Name("CN=ListGuard cluster CA");
  private static final Duration VALIDITY = Duration.ofDays(3650);

  /** A certificate and its private key, in PEM form. */
  record Identity(String certificate, String privateKey) {}

  private final KeyPair issuerKeys = generateKeys();
  private final Identity identity;

  CertificateAuthority() throws IOException {
    identity =
        signCertificate(
            ISSUER,
            issuerKeys,
            Extension.create(Extension.basicConstraints, true, new BasicConstraints(0)),
            Extension.create(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign)));
  }

  Identity getIdentity() {
    return identity;
  }

  Identity issueIdentity(String host) throws IOException {
    int nameType = InetAddresses.isInetAddress(host) ? GeneralName.iPAddress : GeneralName.dNSName;
    var names = new GeneralNames(new GeneralName(nameType, host));
    var usage = new ExtendedKeyUsage(KeyPurposeId.id_kp_serverAuth);
    return signCertificate(
        new X500Name("CN=ListGuard server"),
        generateKeys(),
        Extension.create(Extension.subjectAlternativeName, false, names),
        Extension.create(Extension.extendedKeyUsage, false, usage));
  }

  private Identity signCertificate(X500Name subject, KeyPair keys, Extension... extensions)
      throws IOException {
    Instant start = Instant.now().minus(Duration.ofDays(1));
    var builder =
        new JcaX509v3CertificateBuilder(
            ISSUER,
            new BigInteger(127, new SecureRandom()),
            Date.from(start),
            Date.from(start.plus(VALIDITY)),
            subject,
            keys.getPublic());
    for (Extension extension : extensions) {
      builder.addExtension(extension);
    }
    try {
      var keyIds = new JcaX509ExtensionUtils();
      builder.addExtension(
          Extension.subjectKeyIdentifier,
          false,
          keyIds.createSubjectKeyIdentifier(keys.getPublic()));
      builder.addExtension(
          Extension.authorityKeyIdentifier,
          false,
          keyIds.createAuthorityKeyIdentifier(issuerKeys.getPublic()));
      var signer = new JcaContentSignerBuilder("SHA256withECDSA").build(issuerKeys.getPrivate());
      return new Identity(
          toPem(builder.build(signer)), toPem(new JcaPKCS8Generator(keys.getPrivate(), null)));
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IOException("Cannot sign a certificate for " + subject, e);
    }
  }

  private static KeyPair generateKeys() {
    try {
      return KeyPairGenerator.getInstance("EC").generateKeyPair();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  private static String toPem(Object object) throws IOException {
    var text = new StringWriter();
    try (var writer = new JcaPEMWriter(text)) {
      writer.writeObject(object);
    }
    return text.toString();
  }
}
