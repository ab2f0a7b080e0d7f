package io.listguard.testrunner;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Splitter;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.parsers.ParserConfigurationException;
import javax.xml.xpath.XPath;
import javax.xml.xpath.XPathConstants;
import javax.xml.xpath.XPathExpressionException;
import javax.xml.xpath.XPathFactory;
import org.w3c.dom.Node;
import org.w3c.dom.NodeList;
import org.xml.sax.SAXException;

/** Reads the suites from the effective POM and the class paths that the build has written. */
final class MavenSuites {
  /** Any other parameter could make {@code mvn verify} run different tests, so it is refused. */
  private static final Set<String> SUPPORTED_PARAMETERS =
      Set.of(
          "environmentVariables",
          "failIfNoSpecifiedTests",
          "forkCount",
          "redirectTestOutputToFile",
          "systemPropertyVariables",
          "useManifestOnlyJar");

  /** Each plugin's default pattern of class names. */
  private enum Kind {
    UNIT("unit", "maven-surefire-plugin", "Test.*|.*Test|.*Tests|.*TestCase"),
    INTEGRATION("integration", "maven-failsafe-plugin", "IT.*|.*IT|.*ITCase");

    private final String label;
    private final String pluginName;
    private final String fileNamePattern;

    Kind(String label, String pluginName, String classNamePattern) {
      this.label = label;
      this.pluginName = pluginName;
      this.fileNamePattern = "(?!.*\\$)(" + classNamePattern + ")\\.class";
    }
  }

  private final XPath xpath = XPathFactory.newInstance().newXPath();
  private final Path rootDirectory;
  private final Map<String, String> userProperties;

  /** {@code userProperties} override the POM's system properties, as Maven's -D does. */
  MavenSuites(Path rootDirectory, Map<String, String> userProperties) {
    this.rootDirectory = rootDirectory;
    this.userProperties = userProperties;
  }

  List<Suite> readSuites() throws IOException {
    Path pomFile = rootDirectory.resolve("target/effective-pom.xml");
    try {
      Node pom = DocumentBuilderFactory.newInstance().newDocumentBuilder().parse(pomFile.toFile());
      List<Suite> suites = new ArrayList<>();
      for (Node module : selectNodes(pom, "projects/project[not(packaging='pom')]")) {
        for (Kind kind : Kind.values()) {
          suites.add(readSuite(module, kind));
        }
      }
      checkState(!suites.isEmpty(), "%s has no modules", pomFile);
      return suites.stream().filter(suite -> !suite.classNames().isEmpty()).toList();
    } catch (ParserConfigurationException | SAXException | XPathExpressionException e) {
      throw new IOException("Cannot parse " + pomFile, e);
    }
  }

  private Suite readSuite(Node module, Kind kind) throws IOException, XPathExpressionException {
    String artifactId = xpath.evaluate("artifactId", module);
    String plugin = "build/plugins/plugin[artifactId='" + kind.pluginName + "']";
    for (Node parameter : selectNodes(module, plugin + "//configuration/*")) {
      checkState(
          SUPPORTED_PARAMETERS.contains(parameter.getNodeName()),
          "The test runner does not support the parameter %s of %s in %s",
          parameter.getNodeName(),
          kind.pluginName,
          artifactId);
    }
    Map<String, String> properties =
        readMap(module, plugin + "/configuration/systemPropertyVariables");
    properties.putAll(userProperties);

    Path buildDirectory = Path.of(xpath.evaluate("build/directory", module));
    Path testClasses = Path.of(xpath.evaluate("build/testOutputDirectory", module));
    List<String> classPath = new ArrayList<>(List.of(testClasses.toString()));
    // Failsafe tests the packaged jar, whose manifest has the version.
    classPath.add(
        kind == Kind.UNIT
            ? xpath.evaluate("build/outputDirectory", module)
            : buildDirectory.resolve(xpath.evaluate("build/finalName", module)) + ".jar");
    Splitter.on(File.pathSeparator)
        .split(Files.readString(buildDirectory.resolve("test.classpath")))
        .forEach(classPath::add);
    classPath.add(rootDirectory.resolve("listguard-test-runner/target/classes").toString());

    return new Suite(
        artifactId.replaceFirst("^listguard-", "") + "/" + kind.label,
        buildDirectory.resolve("..").normalize(),
        listClassNames(testClasses, kind),
        classPath,
        properties.entrySet().stream().map(entry -> "-D" + entry).toList(),
        readMap(module, plugin + "/configuration/environmentVariables"),
        xpath.evaluate("properties/excludedGroups", module));
  }

  private static List<String> listClassNames(Path directory, Kind kind) throws IOException {
    if (!Files.isDirectory(directory)) {
      return List.of();
    }
    try (Stream<Path> files = Files.walk(directory)) {
      return files
          .filter(file -> file.getFileName().toString().matches(kind.fileNamePattern))
          .map(file -> directory.relativize(file).toString())
          .map(name -> name.replaceFirst("\\.class$", "").replace('/', '.'))
          .sorted()
          .toList();
    }
  }

  private Map<String, String> readMap(Node module, String path) throws XPathExpressionException {
    Map<String, String> values = new LinkedHashMap<>();
    for (Node entry : selectNodes(module, path + "/*")) {
      values.put(entry.getNodeName(), entry.getTextContent());
    }
    return values;
  }

  private List<Node> selectNodes(Node parent, String path) throws XPathExpressionException {
    var nodes = (NodeList) xpath.evaluate(path, parent, XPathConstants.NODESET);
    return IntStream.range(0, nodes.getLength()).mapToObj(nodes::item).toList();
  }
}
