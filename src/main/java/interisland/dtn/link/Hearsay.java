package interisland.dtn.link;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.dtn.link.frame.Frame;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What followers hear for their leader. An agent delivers each bundle to one gateway, and a station
 * to all, so the leader takes from a note only what it has not had. The link loop owns it.
 */
final class Hearsay {
  /**
   * A bundle that has reached a follower, with those of its frames that only the leader can use.
   */
  record Note(String neighbour, BundleFraming.Creation created, byte[] tag, List<Frame> frames) {
    static Note read(byte[] bytes) {
      ByteReader in = new ByteReader(bytes);
      Note note =
          new Note(
              in.text(),
              new BundleFraming.Creation(in.u64(), in.u32()),
              in.sized(),
              new ArrayList<>());
      while (in.remaining() > 0) {
        Optional.ofNullable(Frame.read(in.sized())).ifPresent(note.frames::add);
      }
      return note;
    }

    byte[] toBytes() {
      ByteWriter out =
          new ByteWriter().text(neighbour).u64(created.time()).u32(created.sequence()).sized(tag);
      frames.forEach(frame -> out.sized(frame.toBytes()));
      return out.toBytes();
    }
  }

  private record Id(String neighbour, BundleFraming.Creation created) {}

  /** A note waits this long in real time for the leader's own copy of its bundle. */
  static final long WAIT_MS = 20;

  private static final int REMEMBERED = 2048;

  private final SequencedSet<Id> had = new LinkedHashSet<>();
  private final Set<String> mentioned = new HashSet<>();

  /** At a follower: the note on a bundle, if the leader should have one. */
  Optional<byte[]> noteOn(BundleFraming.Opened bundle) {
    List<Frame> frames = forLeader(bundle.frame()).toList();
    return mentioned.add(bundle.neighbour()) || !frames.isEmpty()
        ? Optional.of(
            new Note(bundle.neighbour(), bundle.created(), bundle.tag(), frames).toBytes())
        : Optional.empty();
  }

  /** Each neighbour's next bundle gets a note whatever it holds, to show that it is heard here. */
  void mentionAgain() {
    mentioned.clear();
  }

  /** At the leader: it has had this bundle itself. */
  void had(BundleFraming.Opened bundle) {
    if (forLeader(bundle.frame()).findAny().isPresent()) {
      var _ = remember(new Id(bundle.neighbour(), bundle.created()));
    }
  }

  /** At the leader: returns whether the note's bundle is new, which it then no longer is. */
  boolean take(Note note) {
    return remember(new Id(note.neighbour, note.created));
  }

  private boolean remember(Id id) {
    if (had.size() > REMEMBERED) {
      had.removeFirst();
    }
    return had.add(id);
  }

  /**
   * Packets reach the leader through the log. A mark or a check concerns the node that it reached.
   */
  private static Stream<Frame> forLeader(Frame frame) {
    return switch (frame) {
      case Frame.Source _,
          Frame.Lone _,
          Frame.Repair _,
          Frame.Spare _,
          Frame.Mark _,
          Frame.Check _ ->
          Stream.empty();
      case Frame.Once once -> Stream.ofNullable(once.rider());
      case Frame.Batch batch -> batch.frames().stream().flatMap(Hearsay::forLeader);
      default -> Stream.of(frame);
    };
  }
}
