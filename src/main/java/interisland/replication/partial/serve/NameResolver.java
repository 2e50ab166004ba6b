package interisland.replication.partial.serve;

import interisland.dns.Name;
import interisland.replication.partial.wire.Turn;
import interisland.zone.Verdict;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Fills an own zone that is itself partial, and then calls {@link Partials#changed}. */
@FunctionalInterface
public interface NameResolver {
  /**
   * Called in a command, perhaps more than once, for a name that the zone does not hold. Returns
   * false if it will not come. The turn is null unless a host waits for the name.
   */
  boolean wanted(Name apex, Name name, @Nullable Turn turn);

  /** Whether a name has been wanted and is still to come. It changes nothing. */
  default boolean isComing(Name apex, Name name) {
    return true;
  }

  /** Whether a name is among the last to be pushed out. It changes nothing. */
  default boolean isPreloaded(Name name) {
    return false;
  }

  /** What the zone would say of a name that does not exist. It changes nothing. */
  default Verdict denial(Name apex, Name name) {
    return new Verdict(Verdict.Kind.ABSENT, List.of(), List.of());
  }

  /** Called in a command to give a zone a new serial, if it is one of the resolver's. */
  default void advance(Name apex) {}

  /** Called in a command to move the serials of all its zones this far on. */
  default void leap(int leap) {}

  /** Called in a command when an island asks for a name, or says that it uses it. */
  default void used(Name name) {}

  /** As {@link #used}, for names that are known only by their {@linkplain Name#tag tags}. */
  default void usedByTag(List<Integer> tags) {}

  /** Called in a command for a held name that no island has used for a long time. */
  default void unused(Name apex, Name name) {}
}
