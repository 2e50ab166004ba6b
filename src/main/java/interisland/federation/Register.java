package interisland.federation;

import interisland.dns.Name;
import org.jspecify.annotations.Nullable;

/** Looks up one entry of a federation, or of one that is being amended. */
public interface Register {
  @Nullable Party party(String name);

  long version(String subject);

  @Nullable Title title(Name suffix);

  /** Null if this is the whole federation. */
  @Nullable Excerpt excerpt();
}
