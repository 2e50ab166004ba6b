package interisland.ticket;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** A requester's question, on its way through the log to become a ticket. */
record TicketRequest(byte[] inbox, byte[] address, Question question) {
  static TicketRequest read(ByteReader in) {

    byte[] inbox = in.sized();
    byte[] address = in.sized();
    return new TicketRequest(inbox, address.length == 0 ? inbox : address, Question.read(in));
  }

  /** Whether the other is of the same requester and question, from whichever address. */
  boolean isRepeatOf(TicketRequest other) {
    return Arrays.equals(inbox, other.inbox) && question.equals(other.question);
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
