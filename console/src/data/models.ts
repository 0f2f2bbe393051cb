/** Fetches the grid model that a version names. */

import type { Api } from "./api";
import { GridModel, type ModelDocument } from "./model";

/** The live model, and that of a past view. */
const MAX_MODEL_COUNT = 2;

export class ModelCache {
  private readonly models = new Map<string, Promise<GridModel>>();

  constructor(
    private readonly api: Api,
    initial: GridModel,
  ) {
    this.models.set(initial.document.model_hash, Promise.resolve(initial));
  }

  load(hash: string): Promise<GridModel> {
    const model = this.models.get(hash) ?? this.fetchModel(hash);
    this.models.delete(hash);
    this.models.set(hash, model);
    if (this.models.size > MAX_MODEL_COUNT) this.models.delete(this.models.keys().next().value!);
    return model;
  }

  private async fetchModel(hash: string): Promise<GridModel> {
    try {
      return new GridModel(await this.api.getJson<ModelDocument>("/v1/model", { model_hash: hash }));
    } catch (error) {
      this.models.delete(hash);
      throw new Error(`The grid model of that version could not be loaded: ${(error as Error).message}`);
    }
  }
}
