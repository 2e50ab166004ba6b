package interisland.dtn.link.frame;

/**
 * The version of all that parties say to each other. It is apart from the stored format, and rises
 * only for a change that a reader cannot pass over: readers ignore the fields that follow those
 * they know, and the kinds of message that they do not know. Every frame begins with it, and it is
 * in every context of sealing, so that a message of one version never opens under another.
 */
public final class LinkVersion {
  public static final int NUMBER = 2;

  private LinkVersion() {}

  /** The context in which packets are sealed for this purpose. */
  public static byte[] context(char purpose) {
    return new byte[] {(byte) purpose, NUMBER};
  }
}
