package interisland.origin.serial;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import interisland.cluster.state.Command;
import interisland.dns.Name;
import java.util.List;

/** What the log carries for {@link Ceilings}. Each gives the number of the last roll call. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface CeilingCommand extends Command<Long> {
  /** A backup is about to be taken. From then on, ceilings are reset only on an order. */
  record BackingUp() implements CeilingCommand {}

  /** Asks every member to answer. */
  record RollCall() implements CeilingCommand {}

  /** A member's own word that it has applied a roll call, and so all that came before. */
  record Present(String node, long round) implements CeilingCommand {}

  /**
   * Gives every apex a new ceiling, and calls the roll. The old ceilings bind too, until {@link
   * Superseded}.
   */
  record Supersede(List<Jump> jumps) implements CeilingCommand {}

  /** A serial that a zone is about to take. */
  record Jump(Name apex, int serial) {}

  /** The caller that is to save the backup of this roll call is still at work. */
  record Alive(long round) implements CeilingCommand {}

  /**
   * A backup with the ceilings of this roll call is about to be put in place, so they can no longer
   * be taken back.
   */
  record Saving(long round) implements CeilingCommand {}

  /** The backup that has the ceilings of this roll call is saved, so earlier ones are void. */
  record Superseded(long round) implements CeilingCommand {}

  /**
   * The backup of this roll call has failed, so the earlier ceilings stay, unless a {@link Saving}
   * came first.
   */
  record Abandon(long round) implements CeilingCommand {}

  /** A restored island is about to resume. See {@link SlowRestore}. */
  record PassAgain() implements CeilingCommand {}

  /** If the island has no backup: gives every apex a new ceiling, once every member has it. */
  record Renew() implements CeilingCommand {}

  /** Like {@link Renew}, but for one zone, which is about to jump to this serial. */
  record Raise(Name apex, int serial) implements CeilingCommand {}
}
