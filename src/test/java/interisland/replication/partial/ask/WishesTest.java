package interisland.replication.partial.ask;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.store.MemoryStore;
import interisland.dns.Name;
import org.junit.jupiter.api.Test;
import org.xbill.DNS.Type;

class WishesTest {
  @Test
  void aWishThatWasMetIsRenewedOnlyByAChangeOfItsOwnZone() {
    Wishes wishes = new Wishes(new MemoryStore());
    Name name = Name.of("www.example.");
    wishes.put(new Wishes.Wish(name, Type.A, 0, false));
    wishes.setTries(name, 1);
    wishes.setMet(name);

    wishes.retryUnmet();
    assertThat(wishes.tries(name)).isZero();
    assertThat(wishes.wasMet(name)).isTrue();

    wishes.retryWithin(Name.of("example."));
    assertThat(wishes.wasMet(name)).isFalse();
  }
}
