package interisland.ticket;

import interisland.codec.ByteReader;
import interisland.codec.ByteWriter;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** A requester's question, on its way through the log to become a ticket. */
record Application(byte[] inbox, byte[] address, Question question) {
  static Application read(ByteReader in) {
    byte[] inbox = in.sized();
    byte[] address = in.sized();
    return new Application(inbox, address.length == 0 ? inbox : address, Question.read(in));
  }

  /** Stands for the inbox and question. A hash map copes with texts that were made to collide. */
  String key() {
    return new String(
        question.write(new ByteWriter().sized(inbox)).toBytes(), StandardCharsets.ISO_8859_1);
  }

  ByteWriter write(ByteWriter out) {
    out.sized(inbox).sized(Arrays.equals(inbox, address) ? new byte[0] : address);
    return question.write(out);
  }
}
