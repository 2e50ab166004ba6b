package interisland.dtn.link.routing;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.health.Alarms;
import interisland.dtn.link.frame.Frame;
import interisland.federation.Federation;
import interisland.federation.Party;
import interisland.federation.plan.Channel;
import interisland.federation.plan.Contact;
import interisland.federation.plan.Routes;
import interisland.federation.plan.Window;
import interisland.federation.trust.CheapCurves;
import interisland.federation.trust.Keyring;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LinkChoiceTest implements LinkChoice.Outlet {
  private static final long START = 1_800_000_000_000L;

  private final List<Frame.Echo> sent = new ArrayList<>();
  private long now = START;
  private final LinkChoice choice = new LinkChoice(topology(), () -> now, new Alarms(), this);

  @Test
  void anEchoIsAnsweredAtOnceButAReplayWaitsForTheTick() {
    var echo = new Frame.Echo("wide", 7, false);
    Stream.generate(() -> echo).limit(5).forEach(each -> choice.heard("shore", each));
    assertThat(sent).containsExactly(new Frame.Echo("wide", 7, true));

    var _ = choice.passTime(now);
    assertThat(sent).filteredOn(Frame.Echo::answer).hasSize(2);
  }

  @Test
  void aLinkReturnsIfEverySecondEchoIsAnsweredButNotEveryThird() {
    answerOneIn(Integer.MAX_VALUE);
    assertThat(choice.avoids("shore", "wide")).isTrue();
    answerOneIn(3);
    assertThat(choice.avoids("shore", "wide")).isTrue();
    answerOneIn(2);
    assertThat(choice.avoidsAny()).isFalse();
  }

  /** For two minutes. The other link loses nothing. */
  private void answerOneIn(int echoes) {
    int wide = 0;
    for (long end = now + 120_000; now < end; now += 500) {
      var _ = choice.passTime(now);
      for (Frame.Echo echo : sent) {
        if (!echo.via().equals("wide") || ++wide % echoes == 0) {
          choice.heard("shore", new Frame.Echo(echo.via(), echo.sentAt(), true));
        }
      }
      sent.clear();
    }
  }

  @Override
  public boolean send(Window window, Frame.Echo echo) {
    return sent.add(echo);
  }

  @Override
  public void answerUnplanned(String party, Frame.Echo answer) {
    throw new AssertionError("the plan has not run out");
  }

  @Override
  public boolean isListed(Window window) {
    return true;
  }

  private static Topology topology() {
    List<Contact> contacts = new ArrayList<>();
    for (Channel link :
        List.of(new Channel("wide", false, null), new Channel("dear", true, null))) {
      contacts.add(contact("ship", "shore").on(link));
      contacts.add(contact("shore", "ship").on(link));
    }
    Party ship = party("ship", 1);
    Party shore = party("shore", 2);
    return new Topology(
        new Federation(List.of(ship, shore), contacts),
        new Routes(contacts),
        new Keyring(
            "ship",
            List.of(CheapCurves.key("ship")),
            Map.of("ship", ship.keys(), "shore", shore.keys())));
  }

  private static Contact contact(String from, String to) {
    return new Contact(from, to, START, START + 3_600_000, 0, 1_000_000, 100, 100);
  }

  private static Party party(String name, int number) {
    List<String> keys = List.of(CheapCurves.key(name).publicKey().text());
    return new Party(name, number, Party.Kind.ISLAND, List.of(), keys);
  }
}
