package interisland.cluster.peer;

import static java.nio.charset.StandardCharsets.US_ASCII;

import interisland.base.codec.ByteWriter;
import interisland.base.codec.Sha256;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.Signature;
import java.util.Arrays;
import java.util.HexFormat;
import javax.security.auth.x500.X500Principal;

/** Writes the one X.509 certificate that we need (RFC 5280, RFC 8410); the JDK only reads them. */
final class SelfSigned {
  private static final int INTEGER = 0x02;
  private static final int BIT_STRING = 0x03;
  private static final int UTC_TIME = 0x17;
  private static final int GENERALIZED_TIME = 0x18;
  private static final int SEQUENCE = 0x30;
  private static final byte[] ED25519 = HexFormat.of().parseHex("300506032b6570");

  private SelfSigned() {}

  /** Valid at all times, so that no clock fault or long blackout can split an island. */
  static byte[] certificate(String island, KeyPair keys) throws GeneralSecurityException {
    byte[] name =
        new X500Principal("CN=" + island.replaceAll("[^A-Za-z0-9.-]", "-") + " peers").getEncoded();
    byte[] validity =
        der(
            SEQUENCE,
            der(UTC_TIME, "700101000000Z".getBytes(US_ASCII)),
            der(GENERALIZED_TIME, "99991231235959Z".getBytes(US_ASCII)));
    byte[] serial = Arrays.copyOf(Sha256.of(keys.getPublic().getEncoded()), 16);
    serial[0] = 1;
    byte[] body =
        der(
            SEQUENCE,
            der(INTEGER, serial),
            ED25519,
            name,
            validity,
            name,
            keys.getPublic().getEncoded());
    Signature signer = Signature.getInstance("Ed25519");
    signer.initSign(keys.getPrivate());
    signer.update(body);
    return der(SEQUENCE, body, ED25519, der(BIT_STRING, new byte[1], signer.sign()));
  }

  private static byte[] der(int tag, byte[]... parts) {
    int length = Arrays.stream(parts).mapToInt(part -> part.length).sum();
    ByteWriter out = new ByteWriter().u8(tag);
    if (length < 0x80) {
      out.u8(length);
    } else if (length < 0x100) {
      out.u8(0x81).u8(length);
    } else {
      out.u8(0x82).u16(length);
    }
    Arrays.stream(parts).forEach(out::raw);
    return out.toBytes();
  }
}
