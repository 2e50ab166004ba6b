package interisland.dtn.link.wire;

import interisland.base.codec.MalformedException;
import interisland.dtn.bundle.Bundle;
import interisland.dtn.link.frame.Challenge;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/** Carries bundles to neighbouring parties, or loses them. The link loop calls it. */
@FunctionalInterface
public interface ConvergenceLayer {
  /** A keepalive is so many zeros (RFC 7122). */
  int KEEPALIVE_BYTES = 4;

  /** Spare repair has a service of its own, so that it can be told from other bundles. */
  int SPARE_SERVICE = 2;

  /** What takes bundles to a party just now. */
  enum Carrier {
    DATAGRAMS,
    CONNECTED,
    /** A connection that has yet to carry what it was given a while ago. */
    BEHIND,
    DISCONNECTED
  }

  /** What a layer hands its bundles to, on the link's loop. */
  @FunctionalInterface
  interface Receiver {
    /** Returns the neighbour that is proven to have made a bundle from this IP address, if any. */
    Optional<String> receive(byte[] bundle, String address);
  }

  /**
   * What the other methods take in place of a party's name, to use one of several links to it. It
   * is that name if this layer knows only one.
   */
  default String linkTo(String party, String via) {
    return party;
  }

  /**
   * The bundle that is being received came by this link.
   *
   * @param sure false if that holds only for an address that is no other link's
   */
  default void cameBy(String via, boolean sure) {}

  /** Never blocks. */
  void send(String party, byte[] datagram);

  /** Sends what answers that party, which must reach the very node that was last heard. */
  default void answer(String party, byte[] datagram) {
    send(party, datagram);
  }

  /**
   * As {@link #send} or {@link #answer}, under a cap. The datagram may go to several addresses, and
   * each copy leaves only if {@code paid} agrees.
   */
  default void sendPaid(String party, byte[] datagram, boolean answer, BooleanSupplier paid) {
    if (!paid.getAsBoolean()) {
      return;
    }
    if (answer) {
      answer(party, datagram);
    } else {
      send(party, datagram);
    }
  }

  /**
   * Sends a probe to a silent party, as an answer by {@link #sendPaid}. Each goes to the next of
   * its addresses, since only its leader may be able to answer.
   */
  default void search(String party, byte[] probe, BooleanSupplier paid) {
    sendPaid(party, probe, true, paid);
  }

  /** Sends a probe to all of a party's addresses, as by {@link #sendPaid}. */
  default void hailAll(String party, byte[] probe, BooleanSupplier paid) {
    sendPaid(party, probe, true, paid);
  }

  /**
   * Sends data to that one of a party's addresses which a number picks, as by {@link #sendPaid}.
   */
  default void scatter(String party, int draw, byte[] datagram, BooleanSupplier paid) {
    sendPaid(party, datagram, false, paid);
  }

  /**
   * Sends a copy of data to another address than {@link #sendPaid} does, if the party has one. A
   * number picks it.
   */
  default void sendCopy(String party, int draw, byte[] datagram, BooleanSupplier paid) {}

  /** Whether this node has learnt an address of that party, which the other gateways may lack. */
  default boolean hasLearntAddress(String party) {
    return false;
  }

  /** Whether a NAT may lie between us and that party, and forget us while we send nothing. */
  default boolean needsKeepalives(String party) {
    return false;
  }

  /** Sends a keepalive, as by {@link #sendPaid}. */
  default void keepAlive(String party, BooleanSupplier paid) {
    sendPaid(party, new byte[KEEPALIVE_BYTES], false, paid);
  }

  /** The party does not answer, so try another of its addresses if it has any. */
  default void silent(String party) {}

  /** The bundle that is being received reports news on our packets, which no recording can. */
  default void proven(String party) {}

  /** The most of a contact's rate that spare repair may take, from 0 to 1. */
  default double spareShare() {
    return 1;
  }

  default Carrier carrier(String party) {
    return Carrier.DATAGRAMS;
  }

  default Overhead overhead(String party) {
    return Overhead.NONE;
  }

  /** The largest bundle that a connection to that party takes, or 0 if there is none. */
  default int largestBundle(String party) {
    return 0;
  }

  /**
   * Takes the source of the parties' node numbers, which the link loop asks. Any thread may call.
   */
  default void numberWith(Function<String, Optional<Long>> nodeNumbers) {}

  /** Takes the maker of the bundles that show a party who has dialled it. Any thread may call. */
  default void greetWith(Function<String, List<byte[]>> bundles) {}

  /** Takes the maker of the bundles that carry a challenge to a party. Any thread may call. */
  default void challengeWith(BiFunction<String, Challenge, List<byte[]>> bundles) {}

  /** Whether a datagram is spare repair, for those who count a link's bytes. */
  static boolean isSpare(byte[] datagram) {
    try {
      return Bundle.decode(datagram).destination().service() == SPARE_SERVICE;
    } catch (MalformedException _) {
      return false;
    }
  }
}
