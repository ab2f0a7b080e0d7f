package io.listguard.launcher;

import static java.util.stream.Collectors.joining;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import com.google.common.net.HostAndPort;
import com.google.common.xml.XmlEscapers;
import io.listguard.client.HadoopKeys;
import io.listguard.common.Settings;
import io.listguard.objectstore.s3.S3Config;
import io.listguard.protocol.rpc.TlsSettings;
import io.listguard.server.NodeSettings;
import io.listguard.server.rpc.TokenSigner;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Derives the clients' files from the settings of the processes. Only {@code cluster.env}, which is
 * the operator's, has credentials. {@code client.env} and {@code core-site.xml} are for any user.
 */
final class ClientFiles {
  private static final String HADOOP_DIRECTORY = "hadoop";
  private static final String TOKEN_VARIABLE = "LISTGUARD_TOKEN";
  private static final String METADATA_VARIABLE = "AWS_EC2_METADATA_DISABLED";
  private static final Set<String> CREDENTIAL_VARIABLES =
      Set.of(
          TOKEN_VARIABLE,
          METADATA_VARIABLE,
          S3Config.getVariable(S3Config.ACCESS_KEY.key()),
          S3Config.getVariable(S3Config.SECRET_KEY.key()),
          S3Config.getVariable(S3Config.SESSION_TOKEN.key()));

  private ClientFiles() {}

  static Map<String, String> createEnvironment(Path directory, List<ClusterProcess> processes)
      throws IOException {
    Map<String, String> variables = new TreeMap<>();
    List<Settings> nodes = loadSettings(processes, ProcessRole.INDEX);
    Settings node = nodes.get(0);
    variables.put(
        "LISTGUARD_ENDPOINTS",
        nodes.stream()
            .map(settings -> NodeSettings.getAdvertisedAddress(settings).toString())
            .collect(joining(",")));
    variables.put(
        TOKEN_VARIABLE,
        new TokenSigner(node.get(NodeSettings.SECRET)).createToken(TokenSigner.INITIAL_ADMIN));
    variables.put(
        "LISTGUARD_STATUS_URL",
        getScheme(node) + NodeSettings.getReachableAddress(node, NodeSettings.HTTP_ADDRESS));
    node.get(TlsSettings.CA_CERTIFICATE)
        .ifPresent(file -> variables.put("LISTGUARD_CA_CERTIFICATE", file.toString()));
    for (ClusterProcess process : processes) {
      if (process.getRole() == ProcessRole.GATEWAY) {
        variables.putIfAbsent("LISTGUARD_GATEWAY_ENDPOINT", readGatewayEndpoint(process));
      }
    }
    S3Config store = S3Config.fromSettings(node);
    variables.putAll(store.toEnvironment());
    variables.put("LISTGUARD_URI", "listguard://" + store.bucket());
    variables.put("HADOOP_CONF_DIR", directory.resolve(HADOOP_DIRECTORY).toString());
    if (store.credentialsProvider().isEmpty()) {
      variables.put(METADATA_VARIABLE, "true");
    }
    return ImmutableMap.copyOf(variables);
  }

  private static String readGatewayEndpoint(ClusterProcess gateway) throws IOException {
    Settings settings = gateway.getSettings();
    HostAndPort address = ProcessRole.GATEWAY.getListenAddresses(settings).get(0);
    // The directories of earlier versions have no host file.
    if (NodeSettings.isWildcard(address.getHost()) && Files.exists(gateway.getHostFile())) {
      String host = Files.readString(gateway.getHostFile()).strip();
      address = HostAndPort.fromParts(host, address.getPort());
    }
    return getScheme(settings) + address;
  }

  static String getScheme(Settings settings) {
    return settings.get(TlsSettings.CERTIFICATE).isPresent() ? "https://" : "http://";
  }

  private static List<Settings> loadSettings(List<ClusterProcess> processes, ProcessRole role)
      throws IOException {
    List<Settings> settings = new ArrayList<>();
    for (ClusterProcess process : processes) {
      if (process.getRole() == role) {
        settings.add(process.getSettings());
      }
    }
    return settings;
  }

  static void writeFiles(Path directory, List<ClusterProcess> processes) throws IOException {
    Map<String, String> variables = createEnvironment(directory, processes);
    PrivateFiles.writeText(directory.resolve("cluster.env"), formatShellScript(variables));
    Map<String, String> shared = Maps.filterEntries(variables, entry -> !isCredential(entry));
    PrivateFiles.writeText(directory.resolve("client.env"), formatShellScript(shared));
    PrivateFiles.writeText(
        directory.resolve(HADOOP_DIRECTORY).resolve("core-site.xml"), formatCoreSite(shared));
  }

  private static boolean isCredential(Map.Entry<String, String> variable) {
    return CREDENTIAL_VARIABLES.contains(variable.getKey())
        || (variable.getKey().equals(S3Config.getVariable(S3Config.PROXY.key()))
            && URI.create(variable.getValue()).getUserInfo() != null);
  }

  private static String formatShellScript(Map<String, String> variables) {
    // These may be left from another cluster.
    var script = new StringBuilder("unset LISTGUARD_CA_CERTIFICATE LISTGUARD_GATEWAY_ENDPOINT");
    S3Config.SETTINGS.stream()
        .map(setting -> S3Config.getVariable(setting.key()))
        // A provider may read the user's own AWS variables.
        .filter(
            name ->
                !variables.containsKey(name)
                    && (name.startsWith("LISTGUARD_")
                        || variables.containsKey("AWS_ACCESS_KEY_ID")))
        .forEach(name -> script.append(' ').append(name));
    script.append('\n');
    variables.forEach(
        (name, value) ->
            script.append("export %s='%s'\n".formatted(name, value.replace("'", "'\\''"))));
    return script.toString();
  }

  private static String formatCoreSite(Map<String, String> variables) {
    var xml = new StringBuilder("<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n<configuration>\n");
    // Hadoop reads its service files once, which in PySpark is before --jars is on the class path.
    xml.append(formatProperty("fs.listguard.impl", "io.listguard.hadoop.ListGuardFileSystem"));
    xml.append(
        formatProperty("fs.AbstractFileSystem.listguard.impl", "io.listguard.hadoop.ListGuardFs"));
    HadoopKeys.VARIABLES_BY_KEY.forEach(
        (key, variable) -> {
          if (variables.containsKey(variable)) {
            xml.append(formatProperty(key, variables.get(variable)));
          }
        });
    return xml.append("</configuration>\n").toString();
  }

  private static String formatProperty(String key, String value) {
    return "  <property><name>%s</name><value>%s</value></property>\n"
        .formatted(key, XmlEscapers.xmlContentEscaper().escape(value));
  }
}
