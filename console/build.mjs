// Bundles the console into the Python package. The output is committed, so that installing needs no Node.js.

import { build } from "esbuild";
import { createHash } from "node:crypto";
import { cpSync, readdirSync, readFileSync, rmSync, statSync, writeFileSync } from "node:fs";

const outputDirectory = "../src/gridtwin/api/static";

rmSync(outputDirectory, { recursive: true, force: true });
cpSync("public", outputDirectory, { recursive: true });
const { metafile } = await build({
  entryPoints: ["src/main.tsx", "src/decodeWorker.ts", "src/drawWorker.ts", "src/style.css"],
  outdir: outputDirectory,
  bundle: true,
  minify: true,
  target: "es2022",
  legalComments: "none",
  metafile: true,
  logLevel: "info",
});

const bundledPaths = Object.values(metafile.outputs).flatMap((output) => Object.keys(output.inputs));
const packages = new Set(bundledPaths.flatMap((path) => path.match(/^.*node_modules\/(@[^/]+\/)?[^/]+/)?.[0] ?? []));
const notices = [...packages].sort().map((directory) => {
  const { name, version, license } = JSON.parse(readFileSync(`${directory}/package.json`, "utf8"));
  const licenseFile = readdirSync(directory).find((file) => /^licen[cs]e/i.test(file));
  return `${name} ${version} (${license})\n\n${licenseFile ? readFileSync(`${directory}/${licenseFile}`, "utf8") : ""}`;
});
writeFileSync(`${outputDirectory}/licenses.txt`, notices.join(`\n${"-".repeat(80)}\n\n`));

// tests/console/test_build.py recomputes this digest, and so detects output that is older than its sources.
const sourcePaths = ["src", "public"].flatMap((directory) =>
  readdirSync(directory, { recursive: true }).map((path) => `${directory}/${path}`),
);
const digest = createHash("sha256");
for (const path of [...sourcePaths, "package-lock.json"].filter((path) => statSync(path).isFile()).sort()) {
  digest.update(readFileSync(path));
}
writeFileSync(`${outputDirectory}/sources.sha256`, `${digest.digest("hex")}\n`);
