package interisland.directory;

import interisland.codec.ByteReader;
import interisland.codec.ByteWriter;
import interisland.codec.MalformedException;
import interisland.link.Parcel;
import interisland.trust.Keyring;

/**
 * What one party's directory says to another's, in one parcel.
 *
 * @param life the sender's. It rises whenever the sender may have forgotten something
 */
record Notice(long life, Body body) {
  static final int PIECE_BYTES = Parcel.MAX_BYTES - Keyring.SEAL_OVERHEAD_BYTES - 64;

  /** The statements of one batch, compressed, come to about 20 MB at most. */
  static final int MAX_PIECES = 16_384;

  private static final int FORMAT = 1;

  /** The kinds of notice. */
  sealed interface Body {}

  /** Part of the batch that holds the sender's log after one position, up to another. */
  record Piece(long from, long to, int index, int count, byte[] bytes) implements Body {}

  /** The sender has read the receiver's log, as of that life, up to this position. */
  record Receipt(long theirLife, long position) implements Body {}

  /** Asks which version of the sender's keys the receiver knows. */
  record KeysQuestion() implements Body {}

  record KeysAnswer(long version) implements Body {}

  /** The context in which notices are sealed. */
  static byte[] context() {
    return new byte[] {'d', FORMAT};
  }

  byte[] toBytes() {
    ByteWriter out = new ByteWriter().varint(life);
    switch (body) {
      case Piece piece ->
          out.u8(0)
              .varint(piece.from())
              .varint(piece.to())
              .varint(piece.index())
              .varint(piece.count())
              .sized(piece.bytes());
      case Receipt receipt -> out.u8(1).varint(receipt.theirLife()).varint(receipt.position());
      case KeysQuestion _ -> out.u8(2);
      case KeysAnswer answer -> out.u8(3).varint(answer.version());
    }
    return out.toBytes();
  }

  static Notice read(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    long life = in.varint();
    return new Notice(
        life,
        switch (in.u8()) {
          case 0 ->
              new Piece(
                  in.varint(),
                  in.varint(),
                  in.count(MAX_PIECES - 1),
                  in.count(MAX_PIECES),
                  in.sized());
          case 1 -> new Receipt(in.varint(), in.varint());
          case 2 -> new KeysQuestion();
          case 3 -> new KeysAnswer(in.varint());
          default -> throw new MalformedException("a notice is of an unknown kind");
        });
  }
}
