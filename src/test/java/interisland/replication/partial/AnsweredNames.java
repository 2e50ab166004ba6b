package interisland.replication.partial;

import interisland.dns.Name;
import interisland.replication.partial.wire.LateReply;
import interisland.replication.partial.wire.NameRequest;
import interisland.replication.partial.wire.Receipt;
import interisland.replication.partial.wire.Reply;
import interisland.replication.partial.wire.ReplySection;
import interisland.replication.partial.wire.Wanting;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Lets tests in other packages read a message of the REQUEST and REPLY channels. */
public final class AnsweredNames {
  private AnsweredNames() {}

  /** Whether a message of the BULK channel is a reply. */
  public static boolean isLate(byte[] message) {
    return (message[0] & 0xff) == LateReply.TAG;
  }

  public static List<NameRequest> asksIn(byte[] message) {
    if ((message[0] & 0xff) == Receipt.TAG || (message[0] & 0xff) == Wanting.TAG) {
      return List.of();
    }
    return NameRequest.Message.read(message).requests().stream()
        .filter(request -> request.kind() == NameRequest.Kind.ASK)
        .toList();
  }

  /**
   * The names whose requests the message answers. Only its channel says whether it is late, since
   * another reply begins with its epoch, which can look like the tag.
   */
  public static Set<Name> in(byte[] message, boolean late) {
    Reply reply =
        late
            ? new Reply(0, 0, false, LateReply.read(message).sections(), List.of())
            : Reply.read(message);
    Set<Name> names = new LinkedHashSet<>(reply.homeless());
    reply.sections().stream()
        .flatMap(section -> section.items().stream())
        .filter(ReplySection.Item::asked)
        .forEach(item -> names.add(item.name()));
    return names;
  }
}
