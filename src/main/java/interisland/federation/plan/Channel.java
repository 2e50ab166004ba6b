package interisland.federation.plan;

import org.jspecify.annotations.Nullable;

/**
 * Which of two neighbours' links a contact is on, and how that is used.
 *
 * @param via the link's name, or empty if they have only one
 * @param backup whether it is used only while no other is open and works
 * @param spareShare the most of its rate that spare repair may take, in place of the node's setting
 */
public record Channel(String via, boolean backup, @Nullable Double spareShare) {
  public static final Channel ONLY = new Channel("", false, null);

  /** What a link's addresses, its pace and its cap are filed under. */
  public static String key(String party, String via) {
    return via.isEmpty() ? party : party + "/" + via;
  }

  /** The party of a {@link #key}. */
  public static String partyOf(String key) {
    return key.split("/", 2)[0];
  }

  public static boolean isName(String via) {
    return via.matches("[a-z0-9-]{1,63}");
  }
}
