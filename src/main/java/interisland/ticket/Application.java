package interisland.ticket;

import interisland.codec.ByteReader;
import interisland.codec.ByteWriter;
import java.util.Arrays;

/** A requester's question, on its way through the log to become a ticket. */
record Application(byte[] inbox, byte[] address, Question question) {
  static Application read(ByteReader in) {
    byte[] inbox = in.sized();
    byte[] address = in.sized();
    return new Application(inbox, address.length == 0 ? inbox : address, Question.read(in));
  }

  ByteWriter write(ByteWriter out) {
    out.sized(inbox).sized(Arrays.equals(inbox, address) ? new byte[0] : address);
    return question.write(out);
  }
}
