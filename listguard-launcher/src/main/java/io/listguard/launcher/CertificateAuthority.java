package io.listguard.launcher;

import com.google.common.net.InetAddresses;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.jspecify.annotations.Nullable;

/** Issues the TLS certificates of a cluster. */
final class CertificateAuthority {
  private static final X500Name ISSUER = new X500Name("CN=ListGuard cluster CA");
  private static final Duration VALIDITY = Duration.ofDays(3650);

  /** A certificate and its private key, in PEM form. */
  record Identity(String certificate, String privateKey) {}

  private final KeyPair issuerKeys;
  private final Identity identity;

  CertificateAuthority() throws IOException {
    issuerKeys = generateKeys();
    identity =
        signCertificate(
            ISSUER,
            issuerKeys,
            Extension.create(Extension.basicConstraints, true, new BasicConstraints(0)),
            Extension.create(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign)));
  }

  /** Loads the files to which the identity of an earlier instance was written. */
  CertificateAuthority(Path certificateFile, Path keyFile) throws IOException {
    identity = new Identity(Files.readString(certificateFile), Files.readString(keyFile));
    if (!(parsePem(identity.certificate()) instanceof X509CertificateHolder certificate
        && parsePem(identity.privateKey()) instanceof PrivateKeyInfo key)) {
      throw new IOException(
          "Expected a PEM certificate in " + certificateFile + " and its key in " + keyFile);
    }
    var converter = new JcaPEMKeyConverter();
    issuerKeys =
        new KeyPair(
            converter.getPublicKey(certificate.getSubjectPublicKeyInfo()),
            converter.getPrivateKey(key));
  }

  private static @Nullable Object parsePem(String text) throws IOException {
    return new PEMParser(new StringReader(text)).readObject();
  }

  Identity getIdentity() {
    return identity;
  }

  private static GeneralName toGeneralName(String host) {
    return new GeneralName(
        InetAddresses.isInetAddress(host) ? GeneralName.iPAddress : GeneralName.dNSName, host);
  }

  Identity issueIdentity(List<String> hosts) throws IOException {
    var names =
        new GeneralNames(
            hosts.stream()
                .distinct()
                .map(CertificateAuthority::toGeneralName)
                .toArray(GeneralName[]::new));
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
