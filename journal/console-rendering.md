# Drawing 38,000 buses in a browser

## Problem

The console must show its first picture within 3 s, spend under 16 ms of main-thread time on a version, keep its memory
flat, and never mix versions on one screen. The main thread also runs the timer that raises the stale banner, so whatever
blocks it is a safety problem.

Every figure is from headless Chromium at 1680 by 950 with its software rasterizer, which is also what a remote desktop
without a GPU uses. The machine was shared and busy (load average 10 to 50 on 32 cores). Nothing was measured on a GPU.

## Options for the map

| Option | First picture | While versions arrive |
|---|---|---|
| deck.gl 9 `LineLayer` and `IconLayer` (the commit "Add the control-room console") | 15.8 s in one run, 3 s of it a cold model request | The picture was 3.5 to 7.3 s old, so the banner came and went |
| three.js, one plain draw call per symbol, on the main thread | 1.5 to 1.9 s | Each redraw blocked the main thread for about 100 ms |
| The same in a worker (chosen) | 1.0 to 1.3 s | No wait on the main thread |

deck.gl draws each element as an instance. The likely cause of its cost is that the software rasterizer sets up a draw per
instance, 89,000 times a frame; only the remedy was measured. Lines are now plain triangles whose vertices fetch their end
points from a texture, and markers are points.

The 100 ms were not script: the compositor waited for the frame in order to read it back. The drawing worker now waits
instead, by reading one pixel, and hands over an `ImageBitmap`. Giving the worker the page's canvas would have been simpler,
but the map would then lag the version in the header. With a bitmap, the map and the text change in one task.

## The path of a version

1. The main thread receives and acknowledges each update, so that one clock measures the claim to be current. It keeps only
   the newest.
2. A worker decodes it into one reused buffer, ranks the violations and assigns each element a symbol. It returns geometry only
   for the symbols whose members changed. This takes about 80 ms here: 26 for zstd in JavaScript, 17 for varints, 8 for the
   columns. A WebAssembly zstd would save perhaps a quarter, and was not tried.
3. If a symbol changed, the second worker draws a frame.
4. The page shows the frame and the text together. The next version starts after that paint, at most ten times a second.

The lists are computed from the decoded version and not fetched, which is what keeps a screen on one version. The price is
that the ranking rule exists in both Python and TypeScript.

## Results

`experiments/measure_console.py`, three runs each. *Apply* is the task that shows a version plus its layout and paint. *All* is
every main-thread task from one displayed version to the next.

| Workload | First picture | Apply p50 | Apply p95 | All p50 |
|---|---|---|---|---|
| A live cluster with an outage and a blackout, 5 versions/s, load average up to 26 | 1.0 s | 4.8 to 6.0 ms | 8.7 to 16.7 ms | 10 to 12 ms |
| The same at 3 versions/s, load average about 30 | 1.0 to 1.7 s | 5.7 to 7.4 ms | 14.5 to 26.8 ms | 12 to 15 ms |
| Worst case: 20 versions/s in which every alarm row and most symbols change, load average 24 to 54 | 0.9 to 1.6 s | 16 to 30 ms | 21 to 50 ms | 25 to 54 ms |

The median meets 16 ms in ordinary operation. The tail on a busy machine and the worst case miss it. Reusing the list's rows
and shortening it moved the worst case from 20 to 46 ms to the figures above, which is within this machine's noise.

Memory was sampled each minute for 30 minutes and 37,500 versions, in the worst case, without forcing a collection. Real API
nodes replayed 130 recorded versions in a loop.

| Minutes | Private memory of all browser processes: median (range) | The page's heap: median |
|---|---|---|
| 1 to 10 | 561 MiB (459 to 636) | 24 MiB |
| 11 to 20 | 552 MiB (484 to 635) | 24 MiB |
| 21 to 30 | 526 MiB (495 to 632) | 24 MiB |

A wrong turn: under Playwright, *All* measured 17 to 22 ms. About 5 ms of that was spent on network events, apparently because
Playwright's instrumentation copies every WebSocket message. The script now speaks the DevTools protocol itself.

## What screenshots and tests changed

- With one row per voltage level, a step-up transformer's conductor ran through the busbar between, and looked connected to it.
  Rows now follow the distance from the highest voltage.
- After a silent region returned, hundreds of breakers that had merely become known buried the one that had tripped. Breakers
  that turn out to have operated now head the list of revisions.
- "No flow, which agrees with an open breaker" was circular when the zero flow was itself inferred from a crew's report. Only a
  measured flow now counts as agreement.
- Dark lines for a loading of 60 to 85% looked like open ones, and both ends of a line had the same truncated name.
