package interisland.partial;

import interisland.dns.Name;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Lets tests in other packages read a letter of the REQUEST and REPLY channels. */
public final class AnsweredNames {
  private AnsweredNames() {}

  /** Whether a letter of the BULK channel is a reply. */
  public static boolean isLate(byte[] letter) {
    return (letter[0] & 0xff) == LateReply.TAG;
  }

  public static List<Name> askedIn(byte[] letter) {
    return Request.readLetter(letter).requests().stream()
        .filter(request -> request.kind() == Request.Kind.ASK)
        .map(Request::name)
        .toList();
  }

  /** The names whose requests the letter answers. */
  public static Set<Name> in(byte[] letter) {
    Reply reply =
        isLate(letter)
            ? new Reply(0, 0, false, LateReply.read(letter).sections(), List.of())
            : Reply.read(letter);
    Set<Name> names = new LinkedHashSet<>(reply.homeless());
    reply.sections().stream()
        .flatMap(section -> section.items().stream())
        .filter(Section.Item::asked)
        .forEach(item -> names.add(item.name()));
    return names;
  }
}
