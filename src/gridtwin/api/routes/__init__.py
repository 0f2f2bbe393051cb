"""One module of routes per topic; `api.routing` explains how to declare one."""
