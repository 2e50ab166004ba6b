package interisland.zone.lookup;

import static java.nio.charset.StandardCharsets.UTF_8;

/** What a gateway's config says of all of its replies. Any thread may use it. */
public final class ReplyStyle {
  volatile byte[] nsid = {};
  volatile boolean rotates;

  /** Takes the name for a client that asks by NSID, and whether a set's first record varies. */
  public void use(String name, boolean rotate) {
    nsid = name.getBytes(UTF_8);
    rotates = rotate;
  }
}
