package interisland.cluster.fence;

/**
 * One datagram between an island's nodes.
 *
 * @param sender the {@link FencePeer#idOf} of the sending node
 * @param channel chosen at random by the asker each time that it starts; a reply echoes it
 * @param number counts the asker's requests on that channel; a reply echoes it
 * @param position in a probe, the view's position; in a floor, the floor; in a note of progress,
 *     the last log entry that the sender has applied
 * @param built the position of the sender's newest view, or {@link #NO_VIEW}
 * @param sealed see {@link Register#sealed}
 * @param body the sender's folder, if the kind {@link Kind#namesFolder}
 */
record FenceMessage(
    Kind kind,
    long sender,
    long channel,
    long number,
    long position,
    long built,
    long sealed,
    byte[] body) {
  static final byte[] NO_BODY = {};

  /** What a node has built until it has joined. It is below every position. */
  static final long NO_VIEW = -1;

  /** How far the sender has applied the log, at least. Many entries make no view. */
  long applied() {
    return kind == Kind.BUILT ? Math.max(built, position) : built;
  }

  /** What a message asks or tells. */
  enum Kind {
    /** Raise your floor to this position, and tell me your floor. */
    PROBE(1),
    FLOOR(2),
    /** I have built a new view, or applied more of the log. It needs no reply. */
    BUILT(3),
    /** Answer these for me, as I am behind. The body is a {@link DatagramPacker}'s. */
    QUERIES(6),
    ANSWERS(7);

    final byte code;

    Kind(int code) {
      this.code = (byte) code;
    }

    /** Passed queries need not, since their answers come from rounds. */
    boolean namesFolder() {
      return this != QUERIES && this != ANSWERS;
    }
  }
}
