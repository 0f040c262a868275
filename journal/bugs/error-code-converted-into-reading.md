# Error code converted into reading

**Found by** a model that tested the gateway.

**How it showed.** 65535 in W was saved as 65.535 kW.

**Cause.** What was sent was compared with the codes only if the sensor declared a calibration.

**Fix.** Codes out of the range are compared before every conversion. **Cost:** a true 65535 W is refused too.

**Test.** `PayloadUnits.AConversionHidesNoErrorCode`
