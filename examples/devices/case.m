function mpc = case
% Three buses in a ring, at 110 kV.
mpc.version = '2';
mpc.baseMVA = 100;
% bus type Pd Qd Gs Bs area Vm Va baseKV zone Vmax Vmin
mpc.bus = [
    1 3  0  0 0 0 1 1.02 0 110 1 1.1 0.9;
    2 1 60 15 0 0 1 1    0 110 1 1.1 0.9;
    3 1 40 10 0 0 1 1    0 110 1 1.1 0.9;
];
% bus Pg Qg Qmax Qmin Vg mBase status Pmax Pmin
mpc.gen = [
    1 100 0 100 -100 1.02 100 1 200 0;
];
% from to r x b rateA rateB rateC ratio angle status angmin angmax
mpc.branch = [
    1 2 0.01 0.06 0 150 0 0 0 0 1 -360 360;
    1 3 0.01 0.06 0 150 0 0 0 0 1 -360 360;
    2 3 0.01 0.06 0 150 0 0 0 0 1 -360 360;
];
