package interisland;

import static com.tngtech.archunit.base.DescribedPredicate.not;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.nameMatching;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noMethods;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Checks the dependencies that docs/design/architecture.md describes. */
class ArchitectureTest {
  private static final JavaClasses PRODUCT =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("interisland");

  /** What a simulation runs. */
  private static final String[] CORES =
      packages(
          "base.codec base.health cluster.apply cluster.fence cluster.folder cluster.log cluster.member cluster.message cluster.raft cluster.state dns dns.access dtn.bundle dtn.directory dtn.link.. dtn.stream external.resolver external.xfr federation federation.plan federation.trust node.gateway node.relay origin.suffixes origin.transfer origin.update origin.zones replication.feed.. replication.partial.. ticket zone zone.delta zone.file zone.journal zone.lookup");

  /** The classes inside core packages that own a socket, a thread or a source of randomness. */
  private static final String ADAPTERS =
      ".*\\.(FencePort|JdkCurves|LinkTls|PeerAddresses|PeerCertificate|RelayProcess|RelayReport|UdpConvergenceLayer|SocketDialer|OffHeap|SecretHash)(\\$.*)?";

  private static final DescribedPredicate<JavaClass> IN_A_CORE =
      resideInAnyPackage(CORES).and(not(nameMatching(ADAPTERS)));

  /** What answers differently from one machine to the next, or may wait for the network. */
  private static final String THE_MACHINE =
      String.join(
          "|",
          "java.net.Inet6?Address.(ofLiteral|get(All)?ByName|getLocalHost|get(Canonical)?HostName|isReachable).*",
          "java.net.InetSocketAddress.(<init>.java.lang.String|getHostName).*",
          "java.net.(NetworkInterface|URL|http)\\b.*",
          "org.xbill.DNS.(Address.get|Lookup\\b|\\w*Resolver).*",
          "java.lang.(Runtime|Process\\w*|management)\\b.*",
          "java.lang.(System.get(env|Propert)|Integer.getInteger|Long.getLong|Boolean.getBoolean).*",
          "java.time.\\w+.(now\\(\\)|system).*",
          "java.util.(TimeZone.getDefault|UUID.randomUUID|Random.<init>\\(\\)).*",
          "java.lang.Math.random.*",
          "java.nio.charset.Charset.defaultCharset.*");

  /** The subjects, and all that they can call but the store and the clock. */
  private static final DescribedPredicate<JavaClass> BELOW_THE_PROCESS =
      resideInAnyPackage(
              packages(
                  "base.codec base.health cluster.. dns.. dtn.. external.. federation.. node.gateway origin.. replication.. ticket.. zone.."))
          .and(not(resideInAnyPackage(packages("cluster.peer"))))
          .and(not(nameMatching(ADAPTERS)));

  @Test
  void neitherPackagesNorSubjectsFormACycle() {
    slices().matching("interisland.(**)").should().beFreeOfCycles().check(PRODUCT);
    slices().matching("interisland.(*)..").should().beFreeOfCycles().check(PRODUCT);
  }

  @Test
  void theManualNamesEveryPackage() throws IOException {
    String manual = Files.readString(Path.of("docs/design/architecture.md"));
    assertThat(PRODUCT.getPackage("interisland").getSubpackagesInTree())
        .isNotEmpty()
        .allSatisfy(
            each ->
                assertThat(manual)
                    .contains("`" + each.getName().substring("interisland.".length()) + "`"));
  }

  @Test
  void eachStoredFactOfAFeedHasOneOwner() {
    JavaClass row = PRODUCT.get("interisland.replication.feed.state.FeedRow");
    assertThat(row.getFields())
        .isNotEmpty()
        .allSatisfy(
            field ->
                assertThat(
                        field.getAccessesToSelf().stream()
                            .map(access -> access.getOriginOwner())
                            .filter(user -> !user.equals(row))
                            .distinct())
                    .as("the classes that use %s", field.getName())
                    .hasSize(1));
  }

  @Test
  void coresKnowNothingOfProcesses() {
    noClasses()
        .that(IN_A_CORE)
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(
            packages(
                "base.udp node node.admin node.config node.site serve.http tools.cli tools.client tools.demo tools.emulator tools.lab"))
        .check(PRODUCT);
  }

  @Test
  void coresOwnNoSocketThreadOrClock() {
    noClasses()
        .that(IN_A_CORE)
        .should()
        .dependOnClassesThat()
        .haveNameMatching(
            "java.lang.Thread|java.util.concurrent.(Executors|ForkJoinPool|ThreadLocalRandom)|java.net.\\w*Socket|java.nio.channels.\\w*(Socket|Datagram)Channel|.*\\.(ThreadLoop|RocksDisk|TlsNetwork|FencePort|UdpConvergenceLayer|SocketDialer)")
        .orShould()
        .callMethod(System.class, "nanoTime")
        .orShould()
        .callMethod(System.class, "currentTimeMillis")
        .orShould()
        .callConstructor(SecureRandom.class)
        .check(PRODUCT);
  }

  @Test
  void nothingOnTheStateLoopAsksTheNetworkOrTheMachine() {
    noClasses()
        .that(BELOW_THE_PROCESS)
        // These parse a config's networks, or refuse a request too large for this node's heap.
        .and(not(nameMatching(".*\\.(Network|Updater|HeapShare)")))
        .should()
        .accessTargetWhere(
            DescribedPredicate.describe(
                "it is the machine's",
                access -> access.getTarget().getFullName().matches(THE_MACHINE)))
        .check(PRODUCT);
  }

  @Test
  void aSubjectReachesTheDiskOnlyThroughItsStore() {
    noClasses()
        .that(BELOW_THE_PROCESS)
        .and()
        .resideInAnyPackage(packages("dns.. dtn.. external.. origin.. replication.. ticket.."))
        // The tickets' own thread writes their journal.
        .and(not(nameMatching(".*\\.Journal.*")))
        .should()
        .dependOnClassesThat()
        .haveNameMatching(
            "java.nio.file.Files|java.io.File\\w*|.*\\.(FileChannel|Folders|SmallFile)")
        .check(PRODUCT);
  }

  @Test
  void theProgramLeavesTheMachinesLocaleOnceAndForAll() {
    assertThat(PRODUCT.stream().flatMap(each -> each.getMethodCallsFromSelf().stream()))
        .filteredOn(
            call -> call.getTarget().getFullName().startsWith("java.util.Locale.setDefault"))
        .extracting(call -> call.getOrigin().getFullName())
        .singleElement()
        .asString()
        .startsWith("interisland.tools.cli.Main.main(");
  }

  /** A constant leaves no trace in the classes, so this reads the source. */
  @Test
  void onlyTheConverterTestsWhichFormatTheStateHas() throws IOException {
    Pattern test =
        Pattern.compile(
            "(?i)(format(\\([\\w.]*\\))? *(<|>|<=|>=) *[1-9])|format\\(\\) *[=!]= *[1-9]");
    try (Stream<Path> files = Files.walk(Path.of("src/main/java/interisland"))) {
      assertThat(files.filter(Files::isRegularFile))
          .filteredOn(file -> !file.getParent().endsWith("node/convert"))
          .isNotEmpty()
          .allSatisfy(
              file ->
                  assertThat(test.matcher(Files.readString(file)).find()).as("%s", file).isFalse());
    }
    noMethods()
        .that()
        .areDeclaredInClassesThat()
        .resideInAnyPackage(packages("cluster.state dtn.stream replication.."))
        .and()
        .areDeclaredInClassesThat()
        .areNotRecords()
        .should()
        .haveNameMatching("(?i).*format.*")
        .check(PRODUCT);
  }

  @Test
  void aLibraryThatMightBeReplacedStaysBehindOnePackage() {
    Map.of(
            "io.microraft..",
            "cluster.raft",
            "org.rocksdb..",
            "base.store",
            "picocli..",
            "tools.cli")
        .forEach(
            (library, home) ->
                noClasses()
                    .that()
                    .resideOutsideOfPackages(packages(home))
                    .should()
                    .dependOnClassesThat()
                    .resideInAPackage(library)
                    .check(PRODUCT));
  }

  private static String[] packages(String names) {
    return Arrays.stream(names.split(" "))
        .map(name -> "interisland." + name)
        .toArray(String[]::new);
  }
}
