# A3-F5: a line at 106% of its rated current was published at 98%

**Found by** independent, model-run tests of alarms and of model files. The loading was too low exactly when the voltage sagged, and too
high above 1 pu.

**Cause.** Importers converted a rated current to MVA at the base voltage, and loadings compared apparent power with that.

**Fix.** The optional model column `rating_voltage_pu` marks a rating that is a current. Versions, and so alarms, and what-ifs divide each
end's power by its voltage; a tie's far end takes the neighbour's voltage. The loading is unknown if the voltage is.

**Test.** tests/whatif/test_current_ratings.py compares with pandapower, with one area and three.

**Cost.** A model with such ratings must be imported and applied again, because a stored one does not say which ratings were currents.
Earlier versions keep their values. Areas with such branches do a few more array operations per version; not measured.
