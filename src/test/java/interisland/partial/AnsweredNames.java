package interisland.partial;

import interisland.dns.Name;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Lets tests in other packages read a letter of the REQUEST and REPLY channels. */
public final class AnsweredNames {
  private AnsweredNames() {}

  public static List<Name> askedIn(byte[] letter) {
    return Request.readLetter(letter).stream()
        .filter(request -> request.kind() == Request.Kind.ASK)
        .map(Request::name)
        .toList();
  }

  /** The names whose requests the letter answers. */
  public static Set<Name> in(byte[] letter) {
    Reply reply = Reply.read(letter);
    Set<Name> names = new LinkedHashSet<>(reply.homeless());
    reply.sections().stream()
        .flatMap(section -> section.items().stream())
        .filter(Section.Item::asked)
        .forEach(item -> names.add(item.name()));
    return names;
  }
}
