import java.util.*;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.*;
import org.apache.hadoop.security.alias.CredentialProviderFactory;

/**
 * Usage: S3AWrite CASE... Each case is a list of words: "write URI KEY=VALUE..." writes a file, which holds its name, with those settings, and
 * "store PROVIDER_URI ALIAS=SECRET..." fills a credential provider. Every S3A client gets the local store's endpoint and keys.
 */
public final class S3AWrite {
  public static void main(String[] arguments) throws Exception {
    for (String argument : arguments) {
      String[] words = argument.split(" ");
      var settings = new LinkedHashMap<String, String>();
      for (String word : Arrays.copyOfRange(words, 2, words.length)) settings.put(word.split("=", 2)[0], word.split("=", 2)[1]);
      var configuration = new Configuration();
      Map.of("endpoint", "LISTGUARD_STORE_ENDPOINT", "endpoint.region", "AWS_REGION", "access.key", "AWS_ACCESS_KEY_ID", "secret.key", "AWS_SECRET_ACCESS_KEY")
          .forEach((key, variable) -> configuration.set("fs.s3a." + key, System.getenv(variable)));
      configuration.set("fs.s3a.path.style.access", "true");
      configuration.set("fs.s3a.aws.credentials.provider", "org.apache.hadoop.fs.s3a.SimpleAWSCredentialsProvider");
      try {
        if (words[0].equals("store")) {
          configuration.set(CredentialProviderFactory.CREDENTIAL_PROVIDER_PATH, words[1]);
          var provider = CredentialProviderFactory.getProviders(configuration).get(0);
          for (var secret : settings.entrySet()) provider.createCredentialEntry(secret.getKey(), secret.getValue().toCharArray());
          provider.flush();
        } else {
          settings.forEach(configuration::set);
          var path = new Path(words[1]);
          try (var output = path.getFileSystem(configuration).create(path)) { output.writeBytes(path.getName()); }
          System.out.println(path.getName() + ": written");
        }
      } catch (Exception | StackOverflowError failure) {
        Throwable cause = failure;
        while (cause.getCause() != null) cause = cause.getCause();
        System.out.printf("%s: %.200s%n", new Path(words[1]).getName(), cause);
      }
      FileSystem.closeAll();
    }
    System.exit(0);
  }
}
