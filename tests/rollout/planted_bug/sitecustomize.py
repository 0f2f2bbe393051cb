"""Makes the API nodes of a cluster, whose PYTHONPATH contains this directory, export every version by today's model."""

import sys

if "gridtwin.cluster.node_process" in sys.orig_argv and sys.orig_argv[-1].startswith("api"):
    import msgspec

    from gridtwin.api.routes import state

    respond = state._respond

    async def respond_with_active_model(call, parameters, create_job, export_format="json"):
        def create_wrong_job(source):
            location = call.services.context.models.locate_active_model()
            return create_job(msgspec.structs.replace(source, model=location) if export_format == "csv" else source)

        return await respond(call, parameters, create_wrong_job, export_format)

    state._respond = respond_with_active_model
