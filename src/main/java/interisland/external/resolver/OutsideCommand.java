package interisland.external.resolver;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import interisland.cluster.state.Command;
import interisland.dns.Name;
import interisland.zone.Verdict;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An operator's orders about ways out, and what the leader has learnt from their resolvers. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface OutsideCommand extends Command<Object> {
  /** Opens a way out, or changes its settings. */
  record Open(WayOut way) implements OutsideCommand {}

  /** Removes a way out and its zone. */
  record Close(Name apex) implements OutsideCommand {}

  /**
   * Fetches names as a miss would, but with no tickets. It gives a {@link Preloaded}.
   *
   * @param pinned whether they stay until they are dropped, though unused
   */
  record Preload(List<Name> names, boolean pinned) implements OutsideCommand {}

  /** The names of a preload that are not yet held, or never will be. */
  record Preloaded(List<Name> pending, List<Name> refused) {}

  /**
   * A leader begins its lookups, unless another has since it read the last number. It gives whether
   * this one counts.
   */
  record Lead(long number) implements OutsideCommand {}

  /** What a leader has learnt, which is refused once another {@link Lead} has come. */
  record Led(long lead, OutsideCommand finding) implements OutsideCommand {}

  /**
   * A finding, which is refused if the name's override has reached further since the look began.
   * Another gateway may have served it to the resolver before the leader knew of it.
   */
  record Judged(Name name, OverrideFilter.Reach reach, OutsideCommand finding)
      implements OutsideCommand {}

  /** Each held name without a time of its own was confirmed at this time or later. */
  record Confirmed(Name apex, long at) implements OutsideCommand {}

  record Resolved(Name apex, Name name, Verdict verdict) implements OutsideCommand {}

  /** A new verdict of a name that counts as failing, so a run of failures goes on or begins. */
  record ResolvedInPart(Name apex, Name name, Verdict verdict) implements OutsideCommand {}

  /** Hosts of this island have read these names of a resolver's zone, its own or another's. */
  record Used(Name apex, List<Name> names) implements OutsideCommand {}

  /** Fetches a name to which a held alias is about to lead. It gives whether the name will come. */
  record WantTarget(Name apex, Name alias, Name target) implements OutsideCommand {}

  /** The first of a run of failures. */
  record Failed(Name apex, Name name) implements OutsideCommand {}

  /** The resolver has begun or ceased to get a held name from a gateway. */
  record Echoed(Name apex, Name name, boolean echoed) implements OutsideCommand {}

  /** A new name keeps failing. It is refused for a while. */
  record Abandon(Name apex, Name name) implements OutsideCommand {}

  /** An abandoned name may be asked for again. */
  record Forgive(Name apex, Name name) implements OutsideCommand {}

  /** Drops some of the names that must give way, as there are more than the limit. */
  record Trim(Name apex) implements OutsideCommand {}

  /** Hands more of a way out's names over to those that have them now. */
  record Rehome(Name apex) implements OutsideCommand {}

  /** The resolver has begun to fail, or with null has stopped. */
  record Health(Name apex, @Nullable String trouble) implements OutsideCommand {}
}
