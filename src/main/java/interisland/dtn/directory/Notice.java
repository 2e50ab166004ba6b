package interisland.dtn.directory;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.dtn.link.frame.LinkVersion;
import interisland.dtn.link.frame.Packet;
import interisland.federation.trust.Keyring;

/**
 * What one party's directory says to another's, in one packet.
 *
 * @param life the sender's. It rises whenever the sender may have forgotten something
 * @param readerLife the only life of the receiver in which it may be read, or 0 for any. A batch
 *     that leaves out what the receiver had is of no use once that has lost its state
 */
record Notice(long life, long readerLife, Body body) {
  static final int PIECE_BYTES = Packet.MAX_BYTES - Keyring.SEAL_OVERHEAD_BYTES - 64;

  /** The statements of one batch, compressed, come to about 20 MB at most. */
  static final int MAX_FRAGMENTS = 16_384;

  Notice(long life, Body body) {
    this(life, 0, body);
  }

  /** The kinds of notice. */
  sealed interface Body {}

  /**
   * Part of the batch that holds the sender's log after one position, up to another. Two batches of
   * the same stretch can differ, so a check of the whole tells them apart.
   */
  record Piece(long from, long to, int check, int index, int count, byte[] bytes) implements Body {}

  /**
   * The sender has read the receiver's log, as of that life, up to this position.
   *
   * @param owed where the sender's own log ends for the receiver, or 0 if that has all of it
   */
  record Ack(long theirLife, long position, long owed) implements Body {}

  /** Asks which version of the sender's keys the receiver knows. */
  record KeysQuestion() implements Body {}

  record KeysAnswer(long version) implements Body {}

  /** A notice of a kind that this version does not know. */
  record Other() implements Body {}

  /** The context in which notices are sealed. */
  static byte[] context() {
    return LinkVersion.context('d');
  }

  byte[] toBytes() {
    ByteWriter out = new ByteWriter().varint(life).varint(readerLife);
    switch (body) {
      case Piece fragment ->
          out.u8(0)
              .varint(fragment.from())
              .varint(fragment.to())
              .u32(fragment.check())
              .varint(fragment.index())
              .varint(fragment.count())
              .sized(fragment.bytes());
      case Ack ack -> out.u8(1).varint(ack.theirLife()).varint(ack.position()).varint(ack.owed());
      case KeysQuestion _ -> out.u8(2);
      case KeysAnswer answer -> out.u8(3).varint(answer.version());
      case Other _ -> out.u8(0xff);
    }
    return out.toBytes();
  }

  static Notice read(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    return new Notice(
        in.varint(),
        in.varint(),
        switch (in.u8()) {
          case 0 ->
              new Piece(
                  in.varint(),
                  in.varint(),
                  in.u32(),
                  in.count(MAX_FRAGMENTS - 1),
                  in.count(MAX_FRAGMENTS),
                  in.sized());
          case 1 -> new Ack(in.varint(), in.varint(), in.varint());
          case 2 -> new KeysQuestion();
          case 3 -> new KeysAnswer(in.varint());
          default -> new Other();
        });
  }
}
