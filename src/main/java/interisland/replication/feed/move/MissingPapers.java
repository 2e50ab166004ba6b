package interisland.replication.feed.move;

import static java.util.Objects.requireNonNull;

import interisland.base.codec.Cbor;
import interisland.dns.Name;
import interisland.dtn.stream.Transport;
import interisland.federation.Deed;
import interisland.replication.feed.registry.Registry;
import interisland.replication.feed.wire.Context;
import interisland.replication.feed.wire.Control;
import interisland.replication.feed.wire.FeedTable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Gets a deed's papers to its taker, whatever became of the statement or the stream that had them.
 * The giver keeps them until the suffix changes hands again, and the taker asks until it has them.
 * The state loop owns it.
 */
public record MissingPapers(Context context, Registry registry) {
  private static final long PAUSE_MS = 3_600_000;
  private static final long PAUSE_REAL_MS = 2000;

  /**
   * Whom the kept papers are for.
   *
   * @param sentAt when they last entered the stream to that island, or 0
   */
  private record Given(String taker, long generation, long sentAt) {}

  void keep(Deed deed, byte[] papers, boolean sent) {
    note(
        deed.suffix(),
        new Given(deed.holder(), deed.generation(), sent ? context.replica().time() : 0));
    context.store().put(papersKey(deed.suffix()), papers);
  }

  /** Drops the papers of a deed that this one has replaced. */
  void dropBefore(Deed deed) {
    Given given = given(deed.suffix());
    if (given != null && given.generation < deed.generation()) {
      context.store().delete(givenKey(deed.suffix()));
      context.store().delete(papersKey(deed.suffix()));
    }
  }

  /** The deeds whose givers are to be asked now. It changes nothing. */
  public List<Deed> due() {
    return registry.tenures.deedsAwaitingPapers().stream().filter(this::isDue).toList();
  }

  /**
   * A question is not repeated until the last is acknowledged, or a blackout would pile them up.
   */
  private boolean isDue(Deed deed) {
    Long askedAt = registry.tenures.state.papersAskedAt.get(deed.suffix());
    return askedAt == null
        || (context.since(askedAt) >= context.atLeast(PAUSE_MS, PAUSE_REAL_MS)
            && !isUnderWay(deed.giver(), askedAt));
  }

  private boolean isUnderWay(String island, long sentAt) {
    return context.transport().unacknowledgedSince(island, Transport.Channel.CONTROL).stream()
        .anyMatch(since -> since <= sentAt);
  }

  /** Only in a command. */
  public void ask(List<Name> suffixes) {
    for (Deed deed : registry.tenures.deedsAwaitingPapers()) {
      if (suffixes.contains(deed.suffix())) {
        registry.tenures.state.papersAskedAt.put(deed.suffix(), context.replica().time());
        send(deed.giver(), new Control.AskPapers(deed.suffix(), deed.generation()));
      }
    }
  }

  /** Seals the papers anew, under the keys that both islands have now. Only in a command. */
  public void answer(String island, Control.AskPapers question) {
    Name suffix = question.suffix();
    Given given = given(suffix);
    if (given == null || !given.taker.equals(island) || given.generation != question.generation()) {
      send(island, new Control.NoPapers(suffix, question.generation()));
    } else if (!isUnderWay(island, given.sentAt) && context.directory().keyring().knows(island)) {
      note(suffix, new Given(island, given.generation, context.replica().time()));
      new LongPapers(context, registry.tenures)
          .send(
              island,
              suffix,
              given.generation,
              requireNonNull(context.store().get(papersKey(suffix))));
    }
  }

  /** Only in a command. */
  public void hear(String island, Control.NoPapers answer) {
    Deed deed = registry.tenures.deeds().at(answer.suffix());
    if (deed != null && deed.giver().equals(island) && deed.generation() == answer.generation()) {
      registry.tenures.despairOfPapers(deed.suffix());
    }
  }

  private void send(String island, Control.Body body) {
    context.send(island, new Control(context.island(), 0, body));
  }

  private @Nullable Given given(Name suffix) {
    byte[] row = context.store().get(givenKey(suffix));
    return row == null ? null : Cbor.decode(row, Given.class);
  }

  private void note(Name suffix, Given given) {
    context.store().put(givenKey(suffix), Cbor.encode(given));
  }

  private static byte[] givenKey(Name suffix) {
    return FeedTable.GIVEN_PAPERS.key().u8(0).raw(suffix.wire()).toBytes();
  }

  private static byte[] papersKey(Name suffix) {
    return FeedTable.GIVEN_PAPERS.key().u8(1).raw(suffix.wire()).toBytes();
  }
}
