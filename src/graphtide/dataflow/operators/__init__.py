"""The layers of the model, as operators that turn changed rows into changed rows."""
