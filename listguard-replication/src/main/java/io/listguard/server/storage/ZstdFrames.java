package io.listguard.server.storage;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;

/** Single zstd frames. Each thread keeps its contexts, which cost more than a small frame does. */
public final class ZstdFrames {
  private static final ThreadLocal<ZstdCompressCtx> COMPRESSORS =
      ThreadLocal.withInitial(ZstdCompressCtx::new);
  private static final ThreadLocal<ZstdDecompressCtx> DECOMPRESSORS =
      ThreadLocal.withInitial(ZstdDecompressCtx::new);

  private ZstdFrames() {}

  public static byte[] compressBytes(byte[] content, int level) {
    return COMPRESSORS.get().setLevel(level).compress(content);
  }

  public static byte[] decompressFrame(byte[] frame) {
    return DECOMPRESSORS.get().decompress(frame, Math.toIntExact(Zstd.getFrameContentSize(frame)));
  }
}
