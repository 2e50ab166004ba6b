package interisland.ticket;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.dns.Name;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A requester's question, on its way through the log to become a ticket. */
record TicketRequest(byte[] inbox, byte[] address, Question question) {
  static TicketRequest read(ByteReader in) {
    return read(in, null);
  }

  static TicketRequest read(ByteReader in, @Nullable Name known) {
    byte[] inbox = in.sized();
    byte[] address = in.sized();
    return new TicketRequest(
        inbox, address.length == 0 ? inbox : address, Question.read(in, known));
  }

  /** Stands for the inbox and question. A hash map copes with texts that were made to collide. */
  String key() {
    return new String(
        question.write(new ByteWriter().sized(inbox), null).toBytes(), StandardCharsets.ISO_8859_1);
  }

  ByteWriter write(ByteWriter out) {
    return write(out, null);
  }

  /** Leaves the name out if it is the one that the reader knows. */
  ByteWriter write(ByteWriter out, @Nullable Name known) {
    out.sized(inbox).sized(Arrays.equals(inbox, address) ? new byte[0] : address);
    return question.write(out, known);
  }
}
