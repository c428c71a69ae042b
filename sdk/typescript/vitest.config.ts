import { defineConfig } from "vitest/config";

// The limits only end a test that hangs. The live tests share a venue, so files take turns.
export default defineConfig({ test: { testTimeout: 300_000, hookTimeout: 300_000, fileParallelism: false } });
