import { defineConfig } from "vite";
import { compression } from "vite-plugin-compression2";

export default defineConfig({
  plugins: [compression({ algorithms: ["gzip"] })],
  build: {
    license: { fileName: "screen/licences.txt" },
    chunkSizeWarningLimit: 700,
    // Gateways serve /screen/. The names have no hash, since a load balancer may ask a gateway of another release.
    rolldownOptions: {
      output: { entryFileNames: "screen/main.js", assetFileNames: "screen/[name][extname]" },
    },
  },
});
