package interisland.external.resolver;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.dns.Name;
import interisland.external.xfr.Agenda.Slot;
import interisland.external.xfr.Timetable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The tables off the heap behave as plain collections do. */
class NotesTest {
  private final Notes notes = new Notes();
  private final List<Timetable> tables = List.of(notes.newTimetable(), notes.newTimetable());
  private final List<Timetable> models = List.of(new Timetable.OnHeap(), new Timetable.OnHeap());
  private final Map<Name, Long> confirmed = new HashMap<>();
  private final TreeSet<Long> times = new TreeSet<>();
  private final Map<Name, Notes.Use> uses = new HashMap<>();

  @ParameterizedTest
  @ValueSource(ints = {3, 100, 5000})
  void underRandomEdits(int count) {
    SplittableRandom random = new SplittableRandom(count);
    List<Name> names =
        IntStream.range(0, count)
            .mapToObj(n -> Name.of(("x".repeat(1 + n % 61) + ".").repeat(n % 5) + n + "."))
            .toList();
    for (int step = 0; step < 60_000; step++) {
      Name name = names.get(random.nextInt(count));
      int which = random.nextInt(2);
      edit(name, which, step, random);
      assertThat(tables.get(which).first()).isEqualTo(models.get(which).first());
      assertThat(tables.get(which).get(name)).isEqualTo(models.get(which).get(name));
      assertThat(notes.confirmedAt(name)).isEqualTo(confirmed.get(name));
      assertThat(notes.use(name)).isEqualTo(uses.get(name));
      assertThat(notes.earliestConfirmation(Long.MAX_VALUE))
          .isEqualTo(times.isEmpty() ? Long.MAX_VALUE : times.first());
      assertThat(notes.knows(name))
          .isEqualTo(
              uses.containsKey(name)
                  || confirmed.containsKey(name)
                  || models.stream().anyMatch(model -> model.get(name) != null));
    }
    assertThat(notes.confirmedAfter(0, count))
        .containsExactlyInAnyOrderElementsOf(
            confirmed.keySet().stream().filter(name -> confirmed.get(name) > 0).toList());
  }

  private void edit(Name name, int which, int step, SplittableRandom random) {
    switch (random.nextInt(7)) {
      case 0, 1 -> {
        Slot slot = new Slot(random.nextInt(50), step, name, random.nextInt(1000));
        tables.get(which).put(slot);
        models.get(which).put(slot);
        models.get(1 - which).remove(name);
      }
      case 2 -> {
        Slot first = models.get(which).first();
        Name leaving = first != null && random.nextBoolean() ? first.name() : name;
        tables.get(which).remove(leaving);
        models.get(which).remove(leaving);
      }
      case 3, 4 -> {
        times.remove(confirmed.getOrDefault(name, 0L));
        confirmed.remove(name);
        if (which == 0) {
          notes.forgetConfirmation(name);
        } else {
          long time = random.nextLong();
          notes.confirm(name, time);
          confirmed.put(name, time);
          times.add(time);
        }
      }
      case 5 -> {
        var use = new Notes.Use(random.nextLong(), which == 0, random.nextLong());
        notes.setUse(name, use);
        uses.put(name, use);
      }
      default -> {
        notes.forgetUse(name);
        uses.remove(name);
      }
    }
  }
}
