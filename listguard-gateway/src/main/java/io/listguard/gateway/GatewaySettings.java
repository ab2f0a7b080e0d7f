package io.listguard.gateway;

import com.google.common.collect.ImmutableList;
import com.google.common.net.HostAndPort;
import io.listguard.common.Setting;
import io.listguard.common.ValueType;
import io.listguard.objectstore.s3.S3Config;
import io.listguard.protocol.rpc.TlsSettings;
import java.util.List;

/** The settings of a gateway. S3 clients sign with the store's key pair. */
public final class GatewaySettings {
  public static final Setting<HostAndPort> ADDRESS =
      Setting.required("gateway.address", ValueType.ADDRESS, "Listens for S3 requests.");
  public static final Setting<String> ENDPOINTS =
      Setting.required(
          "gateway.index-endpoints",
          ValueType.STRING,
          "The client addresses of the index nodes, separated by commas.");
  public static final Setting<String> TOKEN =
      Setting.required(
          "gateway.token",
          ValueType.STRING,
          "The gateway's token for the index. The same on every gateway.");
  public static final Setting<Long> BUFFER_LIMIT =
      Setting.ofSize(
          "gateway.buffer-limit",
          "384MiB",
          "The memory for uploads in progress. One part may take half of it.");

  public static final Setting<String> BUCKET_OWNER =
      Setting.ofString(
          "gateway.bucket-owner",
          "",
          "The account id that owns the bucket. Without it, a request that names an expected owner is denied.");

  public static final List<Setting<?>> ALL =
      ImmutableList.<Setting<?>>builder()
          .add(ADDRESS, ENDPOINTS, TOKEN, BUFFER_LIMIT, BUCKET_OWNER)
          .addAll(S3Config.SETTINGS)
          .addAll(TlsSettings.ALL)
          .build();

  private GatewaySettings() {}
}
