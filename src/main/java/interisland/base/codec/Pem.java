package interisland.base.codec;

import java.util.Base64;

/** The text form of keys and certificates. */
public final class Pem {
  private Pem() {}

  public static String format(String label, byte[] der) {
    String body = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(der);
    return "-----BEGIN " + label + "-----\n" + body + "\n-----END " + label + "-----\n";
  }
}
