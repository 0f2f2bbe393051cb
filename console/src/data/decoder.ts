/** The page's handle on the decoder thread. */

import type { DecodeOptions, DecodeRequest, DecodeResponse, DecodeResult, SetupRequest } from "./messages";
import type { Geometry } from "./model";
import type { EncodedVersion } from "./update";

export class Decoder {
  private readonly worker = new Worker("/static/decodeWorker.js");
  private sentKeyframes: Uint8Array[] = [];

  setGeometry(geometry: Geometry): void {
    this.sentKeyframes = [];
    this.worker.postMessage({ geometry } satisfies SetupRequest);
  }

  /** At most one call may be pending. `reusableBuffer` is transferred, and unusable afterwards. */
  decode(encoded: EncodedVersion, options: DecodeOptions): Promise<DecodeResult> {
    const keyframes = encoded.keyframes.map((bytes, area) => (bytes === this.sentKeyframes[area] ? undefined : bytes));
    this.sentKeyframes = encoded.keyframes;
    const request: DecodeRequest = { ...options, keyframes, deltas: encoded.deltas };
    this.worker.postMessage(request, options.reusableBuffer ? [options.reusableBuffer] : []);
    return new Promise((resolve, reject) => {
      const fail = (message: string) => {
        this.sentKeyframes = [];
        reject(new Error(`A version could not be decoded: ${message}`));
      };
      this.worker.onerror = (event) => fail(event.message);
      this.worker.onmessage = ({ data }: MessageEvent<DecodeResponse>) =>
        "error" in data ? fail(data.error) : resolve(data);
    });
  }
}
